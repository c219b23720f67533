/*
 * A child that sends any message it can build, in either tree, as often as it likes. As a child
 * of a root it stands for a whole dishonest branch. It could delay its own messages as it pleased,
 * so they are delivered at once.
 */

#if among(CAST, CHEATER)
#define mayCheat(tree) \
  ((TRANSFER == NO || TRANSFER == tree) && !pastDeadline && len(toC) < BACKLOG \
   && !flooded(tree) \
   && (parent(tree, CHEATER) == ROOT || len(up(tree, RELAY)) < BACKLOG))

/* A message about a record that its parent does not hold changes nothing, so it is left out. */
#define above(tree) at(tree, parent(tree, CHEATER))
#define forge(k, t, terms, matters) :: matters -> forged = pack(k, t, terms)
#define forgeTerms(k, t, matters) \
  forge(k, t, AGREED, matters) \
  forge(k, t, CHEAP, WRONG_TERMS && matters) \
  forge(k, t, (TRANSFER == NO -> ONE_LEG : TRADE), WRONG_TERMS && matters)
/* A tag is only for a trade's cash lock and its EXPECT of shares. No other message can hold one. */
#define forgeTags(k, t, matters) \
  forge(k, t, tagged(TRADE, FORGED_TAG), BIDS && matters) \
  forge(k, t, tagged(CHEAP, FORGED_TAG), BIDS && WRONG_TERMS && matters) \
  forge(k, t, tagged(TRADE, 1), without(TAG_STAYS_UP) && matters)
#define forgeAt(t) \
  forgeTags(LOCK, t, tree == CASH) \
  forgeTerms(LOCK, t, (above(tree).expect || parent(tree, CHEATER) == RELAY)) \
  forge(DECLINE, t, 0, above(tree).in[t - 1]) \
  forge(CLAIM, t, 0, LEAKED && above(tree).in[t - 1])

inline cheat(tree) {
  if
  forgeTerms(EXPECT, 0, (!above(tree).expect || without(FIRST_RECORD_WINS)))
  forgeTags(EXPECT, 0, tree == SECURITIES && !above(tree).expect)
  forge(WITHDRAW, 0, 0, above(tree).expect)
  eachCutoff(forgeAt)
  fi;
  d_step {
    packed = forged; forged = 0; busy = false; unpack();
    if
    :: parent(tree, CHEATER) == RELAY -> relayHearsChild(tree, CHEATER)
    :: else -> rootHearsChild(tree, CHEATER)
    fi
  }
}

active proctype Cheater() {
  Packed forged;
  do
  :: atomic { mayCheat(SECURITIES) -> cheat(SECURITIES) }
  :: atomic { mayCheat(CASH) -> cheat(CASH) }
  od
}
#endif
