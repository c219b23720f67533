/* A custodian or bank: rules 6 and 7. It passes requests up and outcomes down. */

#define owns(child, record) (record == child || record && without(OWNER_ONLY))

bool keptSecret; /* only when that rule is removed: the secret of an earlier attempt */

inline passUp(tree) { send(up(tree, RELAY), kind, cutoff, tagged(detail, tag)) }

inline withdrawUp(tree) {
  send(up(tree, RELAY), WITHDRAW, 0, 0);
  if
  :: without(PARENT_ENDS_EXPECT) ->
       tell(tree, at(tree, RELAY).expect, GONE, 0, 0); at(tree, RELAY).expect = NOBODY
  :: else
  fi
}

/* The first record wins. Another child is turned away, and a repeat from the owner is ignored. */
inline admit(tree, child, record, refusal) {
  if
  :: !record && !busy -> record = child; passUp(tree)
  :: !record && busy -> tell(tree, child, refusal, cutoff, OUT)
  :: record && record != child && rule(FIRST_RECORD_WINS) -> tell(tree, child, refusal, cutoff, OUT)
  :: record && record != child && without(FIRST_RECORD_WINS) -> record = child
  :: else
  fi
}

inline relayHearsChild(tree, child) {
  if
  :: kind == EXPECT -> admit(tree, child, at(tree, RELAY).expect, GONE)
  :: kind == LOCK -> admit(tree, child, lockOut(tree, RELAY, cutoff), REFUNDED)
  :: kind == WITHDRAW && owns(child, at(tree, RELAY).expect) -> withdrawUp(tree)
  :: (kind == DECLINE || kind == CLAIM) && owns(child, lockIn(tree, RELAY, cutoff)) ->
       passUp(tree);
       keptSecret = keptSecret || kind == CLAIM && without(SECRET_STAYS_WITH_LOCK)
  :: else
  fi
}

inline passDown(tree, record) {
  requireRecord(record);
  if
  :: record -> tell(tree, record, kind, cutoff, detail)
  :: else
  fi
}

inline relayHearsParent(tree) {
  receive(down(tree, RELAY));
  if
  :: kind == READY -> passDown(tree, at(tree, RELAY).expect)
  :: kind == LOCKED || kind == GONE ->
       passDown(tree, at(tree, RELAY).expect);
       if
       :: kind == LOCKED -> lockIn(tree, RELAY, cutoff) = at(tree, RELAY).expect
       :: else
       fi;
       at(tree, RELAY).expect = NOBODY
  :: kind == SETTLED || kind == REFUNDED ->
       if
       :: without(NAME_DIRECTION) -> detail = (lockOut(tree, RELAY, cutoff) -> OUT : IN)
       :: else
       fi;
       if
       :: detail == OUT ->
            passDown(tree, lockOut(tree, RELAY, cutoff)); lockOut(tree, RELAY, cutoff) = NOBODY
       :: else ->
            passDown(tree, lockIn(tree, RELAY, cutoff)); lockIn(tree, RELAY, cutoff) = NOBODY
       fi;
       if
       :: kind == SETTLED -> checkFresh(tree, RELAY, cutoff)
       :: else
       fi
  :: kind == SYNCED -> synced(RELAY)
  fi
}

#define relayHears(tree, child) hears(tree, RELAY, child, relayHearsChild)

/* A relay may withdraw a stalled child's EXPECT on its own. */
inline relay(tree) {
  do
  relayHears(tree, SELLER)
  relayHears(tree, BUYER)
  :: d_step { nempty(down(tree, RELAY)) -> relayHearsParent(tree) }
  :: d_step { !PROMPT && !pastDeadline && at(tree, RELAY).expect && len(up(tree, RELAY)) == 0 ->
       withdrawUp(tree) }
#if without(PARENT_ENDS_LOCK)
  :: d_step { lockOut(tree, RELAY, 1) ->
       tell(tree, lockOut(tree, RELAY, 1), REFUNDED, 1, OUT); lockOut(tree, RELAY, 1) = NOBODY }
#elif without(NO_HOP_REFUSES_LOCKED)
  :: d_step { lockIn(tree, RELAY, 1) && len(up(tree, RELAY)) == 0 ->
       send(up(tree, RELAY), DECLINE, 1, 0) }
#elif without(SECRET_STAYS_WITH_LOCK)
  :: d_step { keptSecret && lockIn(tree, RELAY, CUTOFFS) ->
       keptSecret = false; send(up(tree, RELAY), CLAIM, CUTOFFS, 0) }
#endif
  od
}

#if CUSTODIAN
active proctype Custodian() { relay(SECURITIES) }
#endif
#if BANK
active proctype Bank() { relay(CASH) }
#endif
