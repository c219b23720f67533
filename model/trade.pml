/* An honest seller and buyer: rules 4, 8 and 16, and the tags of rule 14. */

#if among(CAST, SELLER)
#define maySell (!party(SELLER).expired && booked(SELLER) == 0 && !hasLock(SECURITIES, SELLER))

inline sellerHearsBank(funded) {
  hearParent(CASH, SELLER);
  if
  :: kind == READY && !party(SELLER).withdrawn ->
       if
       :: funded -> sendLock(SECURITIES, SELLER, cutoff)
       :: else -> withdraw(CASH, SELLER)
       fi
  :: kind == LOCKED ->
       if
       :: lockOut(SECURITIES, SELLER, cutoff) || without(CLAIM_WITH_LIVE_LOCK) ->
            send(up(CASH, SELLER), CLAIM, cutoff, 0)
       :: else ->
            /* Nothing tells a seller which locks are bids, so it takes any other for one. */
            if
            :: BIDS && funded && maySell ->
                 sendLock(SECURITIES, SELLER, cutoff); send(up(CASH, SELLER), CLAIM, cutoff, 0)
            :: else -> send(up(CASH, SELLER), DECLINE, cutoff, 0)
            fi
       fi
  :: else
  fi
}

inline sellerHearsCustodian() {
  hearParent(SECURITIES, SELLER);
  if
  :: kind == REFUNDED && rule(SELLER_WITHDRAWS) ->
       withdraw(CASH, SELLER);
       if
       :: BIDS && lockIn(CASH, SELLER, cutoff) && rule(DECLINE_AFTER_CLAIM) ->
            send(up(CASH, SELLER), DECLINE, cutoff, 0)
       :: else
       fi
  :: else
  fi
}

active proctype Seller() {
  do
  :: d_step { mayExpect(CASH, SELLER) -> sendExpect(CASH, SELLER) }
  :: d_step { nempty(down(CASH, SELLER)) -> sellerHearsBank(true) }
  :: d_step { nempty(down(CASH, SELLER)) -> sellerHearsBank(false) }
  :: d_step { nempty(down(SECURITIES, SELLER)) -> sellerHearsCustodian() }
  :: d_step { mayExpire(SELLER) -> expire(CASH, SELLER) }
#if without(LOCK_AFTER_READY)
  :: d_step { mayTry(SELLER) -> sendLock(SECURITIES, SELLER, 1) }
#endif
  od
}
#endif

#if among(CAST, BUYER)
byte bids; /* made so far */
bool bidIsBack; /* and its EXPECT is still open */

#define newTag (1 + (bids - 1) * rule(FRESH_TAG))
#define bid(t) \
  :: d_step { bids < BIDS && mayExpect(SECURITIES, BUYER) -> \
       bids++; at(SECURITIES, BUYER).expect = BUYER; lockOut(CASH, BUYER, t) = BUYER; \
       send(up(SECURITIES, BUYER), EXPECT, 0, tagged(TRADE, newTag)); \
       send(up(CASH, BUYER), LOCK, t, tagged(TRADE, newTag)) }

#define committed (hasLock(CASH, BUYER) || party(BUYER).gave)
#define keepsLock \
  (hasLock(CASH, BUYER) && rule(NO_DECLINE_WHILE_BIDDING) \
   || party(BUYER).gave && rule(NO_DECLINE_ONCE_PAID))

inline buyerHearsCustodian(funded) {
  hearParent(SECURITIES, BUYER);
  if
  :: kind == LOCKED && !(BIDS && keepsLock) ->
       if
       :: funded && detail == TRADE && !party(BUYER).expired && !(BIDS && committed) &&
          (!bidIsBack || without(ONLY_THE_BID_PAYS)) ->
            sendLock(CASH, BUYER, cutoff)
       :: else -> send(up(SECURITIES, BUYER), DECLINE, cutoff, 0)
       fi
  :: else
  fi;
  bidIsBack = bidIsBack && at(SECURITIES, BUYER).expect
}

/* A bidder may have been sent LOCKED under another cut-off than its own. */
#define declineAt(t) \
  :: lockIn(SECURITIES, BUYER, t) && (BIDS || cutoff == t) -> send(up(SECURITIES, BUYER), DECLINE, t, 0)

inline buyerHearsBank() {
  hearParent(CASH, BUYER);
  if
  :: kind == REFUNDED ->
       if
       :: BIDS -> bidIsBack = at(SECURITIES, BUYER).expect != NOBODY; withdraw(SECURITIES, BUYER)
       :: else
       fi;
       if
       eachCutoff(declineAt)
       :: else
       fi
  :: else
  fi
}

active proctype Buyer() {
  do
  :: d_step { mayExpect(SECURITIES, BUYER) -> sendExpect(SECURITIES, BUYER) }
#if BIDS
  eachCutoff(bid)
#endif
  :: d_step { nempty(down(SECURITIES, BUYER)) -> buyerHearsCustodian(true) }
  :: d_step { nempty(down(SECURITIES, BUYER)) -> buyerHearsCustodian(false) }
  :: d_step { nempty(down(CASH, BUYER)) -> buyerHearsBank() }
  :: d_step { mayExpire(BUYER) -> expire(SECURITIES, BUYER) }
#if without(CASH_AFTER_LOCKED)
  :: d_step { mayTry(BUYER) -> sendLock(CASH, BUYER, 1) }
#elif without(NO_DECLINE_WHILE_LOCKED)
  :: d_step { lockIn(SECURITIES, BUYER, 1) && len(up(SECURITIES, BUYER)) == 0 ->
       send(up(SECURITIES, BUYER), DECLINE, 1, 0) }
#endif
  od
}
#endif
