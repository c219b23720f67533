/* The ledgers, their records and the links between them. */

/* A ledger is a tree and a place in it. M is (SECURITIES, ROOT) and C is (CASH, ROOT). */
#define NOBODY  0
#define SELLER  1
#define BUYER   2
#define RELAY   3 /* the custodian, or the bank */
#define ROOT    4
#define CHEATER 5

#define among(set, who)   (((set) >> (who)) & 1)
#define relayed(tree)     (tree == SECURITIES -> (CUSTODIAN) : (BANK))
#define parent(tree, who) (among(relayed(tree), who) -> RELAY : ROOT)

mtype = {
  EXPECT, WITHDRAW, LOCK, DECLINE, CLAIM,         /* up */
  READY, LOCKED, GONE, SETTLED, REFUNDED, SYNCED, /* down */
  WANTED, UNWANTED, DECIDED, WATERMARK, MATCHED   /* between the roots */
}

/* The terms of an EXPECT, LOCK or LOCKED. */
#define TRADE   1 /* the trade on the ticket */
#define CHEAP   2 /* a trade for some other amount */
#define ONE_LEG 3

/* The direction of a SETTLED or REFUNDED. */
#define OUT 1
#define IN  2

/* A record holds the child that owns it (a party owns its own), or NOBODY. */
typedef Records {
  byte expect;
  byte out[CUTOFFS]; /* locks that pay towards the root */
  byte in[CUTOFFS]   /* locks that pay away from it */
}
Records records[8];

#define at(tree, who)         records[(tree - 1) * 4 + who - 1]
#define lockOut(tree, who, t) at(tree, who).out[t - 1]
#define lockIn(tree, who, t)  at(tree, who).in[t - 1]

#if CUTOFFS == 2
#define any(byCutoff) (byCutoff[0] || byCutoff[1])
#else
#define any(byCutoff) (byCutoff[0] || byCutoff[1] || byCutoff[2])
#endif
#define hasLock(tree, who)   (any(at(tree, who).out) || any(at(tree, who).in))
#define hasRecord(tree, who) (at(tree, who).expect || hasLock(tree, who))

/* What a root keeps besides. Its clock is C's own, or at M the last watermark. */
typedef Root {
  byte clock;
  byte expectTerms;
  byte lockTerms[CUTOFFS];
  bool used[CUTOFFS]
}
Root roots[2];

#define root(tree)      roots[tree - 1]
#define passed(tree, t) (root(tree).clock >= t)
#define pastDeadline    passed(SECURITIES, CUTOFFS)
#define FIRST_DEADLINE  (DAYS -> 1 : CUTOFFS)

/* An honest buyer's tags are 1 and 2. Nobody can guess them, so the cheater has one of its own. */
#define FORGED_TAG 3

/* A message is packed into one number, which halves the size of a state. */
#if BIDS
#define Packed short
#else
#define Packed byte
#endif
#if WITHOUT
#define CAPACITY 14
#elif BIDS
#define CAPACITY 8
#else
#define CAPACITY 6
#endif
chan ups[6]   = [CAPACITY] of { Packed };
chan downs[6] = [CAPACITY] of { Packed };
chan toC      = [CAPACITY] of { Packed };
chan toM      = [CAPACITY] of { Packed };

#define up(tree, who)          ups[(tree - 1) * 3 + who - 1]
#define down(tree, who)        downs[(tree - 1) * 3 + who - 1]
#define pack(kind, t, detail)  (((kind) - 1) * 16 + (t) * 4 + (detail))
#define tagged(terms, tag)     ((terms) + (tag) * 256)

/* The message in hand. It lives for one d_step, so it is no part of the state. */
hidden short packed;
hidden byte kind, cutoff, detail, tag;

/* The ledger in hand is shedding load: it refuses an EXPECT or a LOCK that it could have taken. */
hidden byte busy;

inline unpack() {
  tag = packed / 256; kind = packed / 16 % 16 + 1; cutoff = packed / 4 % 4; detail = packed % 4;
  printf("> takes %e T=%d detail=%d tag=%d\n", kind, cutoff, detail, tag)
}

inline receive(link) { link ? packed; unpack() }

inline send(link, k, t, d) {
  require(len(link) < CAPACITY, link_full);
  printf("> sends %e T=%d detail=%d tag=%d\n", k, t, (d) % 4, (d) / 256);
  link ! pack(k, t, d)
}

/* The cheater may say anything at any time, so it has no use for what it is told. */
inline tell(tree, child, k, t, d) {
  if
  :: child == CHEATER
  :: else -> send(down(tree, child), k, t, d)
  fi
}

#define idle(tree, who) (len(up(tree, who)) + len(down(tree, who)) == 0)
#define idleTree(tree)  (idle(tree, SELLER) && idle(tree, BUYER) && idle(tree, RELAY))
#define atRest          (idleTree(SECURITIES) && idleTree(CASH) && len(toC) + len(toM) == 0)

/* The rules bound these links. With one removed, new work has to wait for them instead. */
#define flooded(tree) \
  (WITHOUT && (len(toM) > 1 || len(up(tree, RELAY)) + len(down(tree, RELAY)) > 2 \
               || len(down(tree, SELLER)) + len(down(tree, BUYER)) > 2))

/* The branches of a do in which a ledger takes a child's next message, busy or not. */
#define waiting(tree, who, child) (parent(tree, child) == who && len(up(tree, child)) > 0)
#define hears(tree, who, child, handle) \
  :: d_step { waiting(tree, who, child) -> \
       busy = false; receive(up(tree, child)); handle(tree, child) } \
  :: d_step { waiting(tree, who, child) && !PROMPT -> \
       busy = true; receive(up(tree, child)); handle(tree, child) }

/* One branch of a do or if for each cut-off. */
#define eachCutoff(step) step(1) step(2) thirdCutoff(step)
#if CUTOFFS == 3
#define thirdCutoff(step) step(3)
#else
#define thirdCutoff(step)
#endif
