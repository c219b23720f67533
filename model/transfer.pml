/* An honest payer and receiver of a one-leg transfer, in the seller's and the buyer's places. */

#if among(CAST, SELLER)
/* The payer picks the cut-off: any at all, even one that it has tried before. */
#define pay(t) \
  :: d_step { mayTry(SELLER) && !lockOut(TRANSFER, SELLER, t) -> sendLock(TRANSFER, SELLER, t) }

active proctype Payer() {
  do
  eachCutoff(pay)
  :: d_step { nempty(down(TRANSFER, SELLER)) -> hearParent(TRANSFER, SELLER) }
  :: d_step { mayExpire(SELLER) -> expire(TRANSFER, SELLER) }
  od
}
#endif

#if among(CAST, BUYER)
active proctype Receiver() {
  do
  :: d_step { mayExpect(TRANSFER, BUYER) -> sendExpect(TRANSFER, BUYER) }
  :: d_step { nempty(down(TRANSFER, BUYER)) ->
       hearParent(TRANSFER, BUYER);
       if
       :: kind == LOCKED ->
            send(up(TRANSFER, BUYER), (party(BUYER).expired -> DECLINE : CLAIM), cutoff, 0)
       :: else
       fi }
  :: d_step { mayExpire(BUYER) -> expire(TRANSFER, BUYER) }
  od
}
#endif
