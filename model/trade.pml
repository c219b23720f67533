/* An honest seller and buyer: steps 1, 4, 6 and 8, and rules 4 and 8. */

#if among(CAST, SELLER)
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
       :: else -> send(up(CASH, SELLER), DECLINE, cutoff, 0)
       fi
  :: else
  fi
}

inline sellerHearsCustodian() {
  hearParent(SECURITIES, SELLER);
  if
  :: kind == REFUNDED && rule(SELLER_WITHDRAWS) -> withdraw(CASH, SELLER)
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
inline buyerHearsCustodian(funded) {
  hearParent(SECURITIES, BUYER);
  if
  :: kind == LOCKED ->
       if
       :: funded && detail == TRADE && !party(BUYER).expired -> sendLock(CASH, BUYER, cutoff)
       :: else -> send(up(SECURITIES, BUYER), DECLINE, cutoff, 0)
       fi
  :: else
  fi
}

inline buyerHearsBank() {
  hearParent(CASH, BUYER);
  if
  :: kind == REFUNDED && lockIn(SECURITIES, BUYER, cutoff) ->
       send(up(SECURITIES, BUYER), DECLINE, cutoff, 0)
  :: else
  fi
}

active proctype Buyer() {
  do
  :: d_step { mayExpect(SECURITIES, BUYER) -> sendExpect(SECURITIES, BUYER) }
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
