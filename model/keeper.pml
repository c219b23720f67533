/*
 * One ledger, its keeper and its referee. A successor may start at any step while the old group
 * still runs, which covers a wipe, a rollback, a restart of two and a restore made by mistake.
 *
 * Raft is a committed prefix, a suffix of up to two entries and a deposed leader. A swap that was
 * once sent may reach the referee at any later step, any number of times.
 */
#include "faults.pml"

/* The rules that -DWITHOUT=NAME removes. */
#define GATE               1  /* nothing leaves a covered ledger until its keeper has it */
#define UNCOVER_IS_GRANTED 2  /* an Uncover takes effect only once the referee has granted it */
#define COVER_IS_GRANTED   3  /* and so does a Cover */
#define SWAP_FROM_OWN_LOG  4  /* a successor swaps only from a tag in the log that it starts with */
#define UNBROKEN_RUN       5  /* a broken run proves nothing */
#define GATE_NEEDS_NAME    6  /* a run's acknowledgements count once it has been told of its grant */
#define CLOSE_FIRST        7  /* a successor closes the newest named run before it loads it */
#define CLOSED_IS_FINAL    8  /* a closed run takes nothing more */
#define CRASH_BREAKS       9  /* a run that is found open at a start is broken */
#define OWN_TURN          10  /* a successor takes a fresh turn, and never finishes an old one */
#define READ_ASKS_KEEPER  11  /* a covered ledger's fresh read needs its run to be open */
#define READ_ASKS_REFEREE 12  /* an uncovered ledger's needs the referee to hold its tag */
#define SWAP_COMPARES     13  /* the referee replaces only the tag that a swap names */
#define RAFTS_ORDER       14  /* a disk is preferred to the run only if it is later, not just longer */
#define KEEPER_HAS_TERMS  15  /* a run refuses a deposed leader */
#define BLANK_AFTER_LOSS  16  /* a referee that may have lost a swap draws a new tag */
#define RUN_NAMED_ONCE    17  /* a leader names only a run that it opened */
#define CLOSE_ALL         18  /* a successor closes the runs that are not yet named too */
#define RUN_ENDS_AT_TURN  19  /* a run is sent neither the next turn nor anything after it */
#define CLIENTS_AWAIT_TAG 20  /* an uncovered ledger's clients hear only what precedes a granted tag */
#define TAG_NOT_BOOKMARK  21 /* a bookmark at the referee will not do instead, since it shuts no rival out */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)

/* How much the first group does. Each successor takes one turn and does one piece of work. */
#ifndef WORKS
#define WORKS 1
#endif
#ifndef TURNS
#define TURNS 2
#endif
#ifndef SUCCESSORS
#define SUCCESSORS 1
#endif
#ifndef ELECTIONS
#define ELECTIONS 0
#endif
#ifndef CRASHES
#define CRASHES 0
#endif
/* The referee comes back with a loss. Old machines are then shut out by card. */
#ifndef REFEREE_LOST
#define REFEREE_LOST 0
#endif
/* The restore has no proof and may lose work, so only the old group's reads are judged. */
#ifndef UNPROVED
#define UNPROVED 0
#endif
/* Only what clients are told is judged, and a successor may serve from uncovered disks. */
#ifndef CLIENTS
#define CLIENTS 0
#endif

/*
 * An entry is four bits, and a turn is its own tag. 1 to 5 cover with that run, 6 to 10 uncover,
 * and 11 to 14 are work. Every log begins, unwritten, with the Cover of run 0.
 */
#define RUNS  6
#define BLANK 15
#define NONE  16
#define ANY_OWN 32 /* plus a successor: whichever of its log's tags the referee answers with */
#define isCover(e) ((e) < RUNS)
#define isTurn(e) ((e) <= 10)
#define freshRun(g) (1 + turns[g] + 3 * (g > OLD) + (g > 1))
#define freshWork(g) (11 + works[g] + 2 * (g > OLD) + (g > 1))

#define entry(log, i) (((log) >> 4 * (i)) & 15)
#define prefix(log, n) ((log) & ((1 << 4 * (n)) - 1))
#define longer(log, n) (((log) >> 4 * (n)) != 0)
#define length(log) (longer(log, 0) + longer(log, 1) + longer(log, 2) + longer(log, 3) + \
                     longer(log, 4) + longer(log, 5) + longer(log, 6))
#define extends(log, part) (prefix(log, length(part)) == (part))
#define holds(log, e) ((e) == 0 || entry(log, 0) == (e) || entry(log, 1) == (e) || \
                       entry(log, 2) == (e) || entry(log, 3) == (e) || entry(log, 4) == (e) || \
                       entry(log, 5) == (e) || entry(log, 6) == (e))

#define OLD 0
mtype = { ABSENT, RUNNING, SHUT_OUT, OPEN, CLOSED, BROKEN };

mtype phase[3] = ABSENT;
int log[3];
byte committed[3], works[3], turns[3];
byte turn[3] = NONE;      /* the last turn of its own that a group has committed */
byte proposed[3] = NONE;  /* one that it has yet to commit */
byte granted[3];          /* the tag that it knows the referee to have held */
bool answered[3];         /* the grant of its turn is on its way */
byte kept[3];             /* how much its run has acknowledged, in this term */

byte term;                /* of the first group. Successors write only to runs of their own */
int deposed;              /* the log of its last leader */

mtype runIs[RUNS] = ABSENT;
int runLog[RUNS];
byte runTerm[RUNS];
byte crashes;

byte tag;                 /* the referee's */
byte swapFrom[11] = NONE; /* by the tag that a swap brings */
bool refereeLost;

bool runNamed[RUNS];      /* its leader has told it that the referee granted its Cover */
byte termOf[15];          /* by entry */
short mayStartFrom[3];    /* a bit for each tag from which a successor's first swap is proof */

int marked;               /* the log that the referee's bookmark reaches */
int released;             /* the longest history whose results have left the ledger */

hidden byte g, r, e;
hidden int clear, image;

#define covered(g) isCover(turn[g])
/* An Uncover that follows the group's own granted Uncover changes only the tag, so nothing waits. */
#define renews(g) (!covered(g) && isTurn(granted[g]) && !isCover(granted[g]))
#define inForce(g) (phase[g] == RUNNING && turn[g] != NONE && (turn[g] == granted[g] || renews(g) || \
                    (covered(g) -> !with(COVER_IS_GRANTED) : !with(UNCOVER_IS_GRANTED))))
#define mayRead(g) (covered(g) -> runIs[turn[g]] == OPEN || !with(READ_ASKS_KEEPER) \
                               : tag == turn[g] || !with(READ_ASKS_REFEREE))

inline commit(who) {
  e = entry(log[who], committed[who]);
  committed[who]++;
  if
  :: isTurn(e) -> turn[who] = e; proposed[who] = NONE; kept[who] = 0;
       swapFrom[e] = (granted[who] == NONE -> ANY_OWN + who : granted[who])
  :: else
  fi
}

/* Sooner is never safer, so whatever may leave does so at once. */
inline release() {
  clear = prefix(log[g], (covered(g) && with(GATE) && kept[g] < committed[g] -> kept[g] : committed[g]));
  do
  :: !with(TAG_NOT_BOOKMARK) && !covered(g) && !extends(marked, clear) -> clear = prefix(clear, length(clear) - 1)
  :: CLIENTS && with(CLIENTS_AWAIT_TAG) && with(TAG_NOT_BOOKMARK) && !covered(g) && clear && entry(clear, length(clear) - 1) != granted[g] ->
       clear = prefix(clear, length(clear) - 1)
  :: else -> break
  od;
  if
  :: inForce(g) && !UNPROVED && !extends(released, clear) ->
       require(extends(clear, released), two_histories);
       released = clear
  :: else
  fi
}

inline read() {
  if
  :: inForce(g) && mayRead(g) ->
       clear = prefix(log[g], committed[g]);
       require((UNPROVED -> g != OLD || tag != turn[1] : extends(clear, released)), stale_read)
  :: else
  fi
}

/* Ends every step. Only a group that may yet change its leader needs an uncommitted suffix. */
inline judge() {
  for (g : 0 .. SUCCESSORS) {
    do
    :: length(log[g]) - committed[g] > (g == OLD && term < ELECTIONS -> 2 : 0) -> commit(g)
    :: else -> break
    od;
    answered[g] = answered[g] || tag == turn[g] && tag != granted[g];
    release()
  }
  for (g : 0 .. SUCCESSORS) { read() }
  skip
}

/* What a run may hold of a log: all that comes before the turn after its own. */
inline share(n, entries) {
  image = entries;
  for (e : 0 .. 6) {
    if
    :: with(RUN_ENDS_AT_TURN) && longer(image, e) && isTurn(entry(image, e)) && holds(prefix(image, e), n) ->
         image = prefix(image, e)
    :: else
    fi
  }
  skip
}

/* The keeper takes a leader's log as a Raft follower would. */
#define takes(n, t) ((runIs[n] == OPEN || runIs[n] == CLOSED && !with(CLOSED_IS_FINAL)) && \
                       ((t) >= runTerm[n] || !with(KEEPER_HAS_TERMS)))
inline ship(n, t, entries) {
  share(n, entries);
  runTerm[n] = t;
  runLog[n] = (extends(runLog[n], image) -> runLog[n] : image)
}

#define me _pid
#define myTerm (term * (me == OLD))
#define running (phase[me] == RUNNING)
/* A group that has yet to be granted a turn cannot prove itself to a referee that has forgotten. */
#define blanked (tag == BLANK && granted[me] != BLANK && granted[me] != NONE)
#define mayTurn (running && turns[me] < (me == OLD -> TURNS : 1) && proposed[me] == NONE && \
                 (turn[me] == NONE || turn[me] == granted[me] || blanked))

inline append(what) { termOf[what] = myTerm + me * 2; log[me] = log[me] | (what) << 4 * length(log[me]) }

inline propose(what) {
  if
  :: blanked -> granted[me] = BLANK; answered[me] = false
  :: else
  fi;
  proposed[me] = what;
  append(proposed[me]);
  turns[me]++
}

#define newest (runNamed[5] -> 5 : (runNamed[4] -> 4 : (runNamed[3] -> 3 : \
                (runNamed[2] -> 2 : (runNamed[1] -> 1 : 0)))))
#define rank(log) (length(log) + (with(RAFTS_ORDER) && log -> 8 * termOf[entry(log, length(log) - 1)] : 0))

/*
 * The disks hold any log that the ledger once had, or nothing. Only a swap from the Cover of a run
 * that was not broken is proof. After any other, the ledger is as safe as one with no keeper.
 */
inline start(disk) {
  r = newest;
  printf("> starts on a log of %d entries, and closes run %d\n", length(disk), r);
  log[me] = (rank(disk) > rank(runLog[r]) -> disk : runLog[r]);
  for (e : 0 .. RUNS - 1) {
    runIs[e] = (runIs[e] == OPEN && with(CLOSE_FIRST) && (e == r || with(CLOSE_ALL)) -> CLOSED : runIs[e]);
    mayStartFrom[me] = mayStartFrom[me] | (holds(log[me], e) && (runIs[e] != BROKEN || !with(UNBROKEN_RUN))) << e
  }
  /* An Uncover that came from the keeper is believed like any other tag in the log. */
  for (e : RUNS .. 10) { mayStartFrom[me] = mayStartFrom[me] | ((!disk || CLIENTS) && holds(log[me], e)) << e }
  mayStartFrom[me] = (with(SWAP_FROM_OWN_LOG) -> mayStartFrom[me] : 2047) * extends(log[me], marked);
  granted[me] = (with(OWN_TURN) -> NONE : 0);
  committed[me] = (with(OWN_TURN) -> length(log[me]) : 0);
  phase[me] = RUNNING;
  phase[OLD] = (REFEREE_LOST -> SHUT_OUT : phase[OLD]);
  judge()
}
#define mayStart (me != OLD && phase[me - 1] != ABSENT && !UNPROVED)
#define startOn(g, n) :: d_step { mayStart && n <= length(log[g]) -> image = prefix(log[g], n); start(image) }

inline elect(survivors) {
  printf("> elects a leader that has %d uncommitted entries\n", survivors);
  deposed = log[me];
  log[me] = prefix(log[me], committed[me] + survivors);
  proposed[me] = (holds(log[me], proposed[me]) -> proposed[me] : NONE);
  kept[me] = 0;
  term++
}
#define mayElect(n) (running && me == OLD && term < ELECTIONS && committed[me] + n <= length(log[me]))

#define fromDeposed(n) \
  :: d_step { me == OLD && term > 0 && holds(deposed, n) && takes(n, term - 1) -> \
       printf("> ships its deposed leader's log to run %d\n", n); ship(n, term - 1, deposed); judge() }

active [1 + SUCCESSORS] proctype Group() {
  if
  :: d_step { me == OLD -> phase[OLD] = RUNNING; turn[OLD] = 0; runIs[0] = OPEN; runNamed[0] = true }
  :: d_step { mayStart -> start(deposed) }
  startOn(OLD, 0) startOn(OLD, 1) startOn(OLD, 2) startOn(OLD, 3) startOn(OLD, 4) startOn(OLD, 5)
  :: d_step { me == 2 && mayStart -> image = log[1]; start(image) }
  :: d_step { me != OLD && phase[OLD] != ABSENT && UNPROVED ->
       printf("> closes every run, and accepts a loss\n");
       for (r : 0 .. RUNS - 1) { runIs[r] = (runIs[r] == OPEN -> CLOSED : runIs[r]) }
       granted[me] = tag; phase[me] = RUNNING }
  fi;
  do
  :: d_step { running && turn[me] != NONE && works[me] < (me == OLD -> WORKS : 1) ->
       printf("> proposes work\n"); append(freshWork(me)); works[me]++; judge() }
  :: d_step { mayTurn -> printf("> proposes Uncover\n"); propose(5 + freshRun(me)); judge() }
  :: d_step { mayTurn ->
       printf("> opens run %d, and proposes Cover\n", freshRun(me));
       runIs[freshRun(me)] = OPEN; runTerm[freshRun(me)] = myTerm; propose(freshRun(me)); judge() }
  :: d_step { mayTurn && !with(RUN_NAMED_ONCE) && me == OLD && holds(deposed, 1) && !holds(log[me], 1) ->
       printf("> proposes Cover with its deposed leader's run\n"); propose(1); judge() }
  :: d_step { running && committed[me] < length(log[me]) -> printf("> commits\n"); commit(me); judge() }
  :: d_step { running && covered(me) && takes(turn[me], myTerm) ->
       printf("> ships its log to run %d\n", turn[me]);
       ship(turn[me], myTerm, log[me]);
       runNamed[turn[me]] = runNamed[turn[me]] || turn[me] == granted[me];
       kept[me] = (runNamed[turn[me]] || !with(GATE_NEEDS_NAME) || !with(COVER_IS_GRANTED) -> length(image) : 0);
       judge() }
  :: d_step { running && isCover(proposed[me]) && takes(proposed[me], myTerm) ->
       printf("> ships its log to the run that it has proposed\n");
       ship(proposed[me], myTerm, log[me]); judge() }
  :: d_step { !with(TAG_NOT_BOOKMARK) && inForce(me) && !covered(me) && extends(prefix(log[me], committed[me]), marked) ->
       printf("> places a bookmark\n"); marked = prefix(log[me], committed[me]); judge() }
  :: d_step { running && answered[me] ->
       printf("> hears of the grant\n"); granted[me] = turn[me]; answered[me] = false; judge() }
  :: d_step { mayElect(0) -> elect(0); judge() }
  :: d_step { mayElect(1) -> elect(1); judge() }
  :: d_step { mayElect(2) -> elect(2); judge() }
  fromDeposed(0) fromDeposed(1) fromDeposed(2) fromDeposed(3)
  od
}

#define fits(from) (from >= ANY_OWN -> mayStartFrom[from - ANY_OWN] >> tag & 1 : tag == from)
#define swap(to) \
  :: d_step { swapFrom[to] != NONE && (fits(swapFrom[to]) || !with(SWAP_COMPARES)) -> \
       printf("> swaps %d for %d\n", tag, to); tag = to; judge() }

active proctype Referee() {
  do
  swap(1) swap(2) swap(3) swap(4) swap(5) swap(6) swap(7) swap(8) swap(9) swap(10)
  :: d_step { REFEREE_LOST && !refereeLost ->
       printf("> comes back with a loss\n");
       refereeLost = true; tag = (with(BLANK_AFTER_LOSS) -> BLANK : 0); judge() }
  od
}

/* A crash loses what was not yet written, and a rollback may also undo a closing. */
inline crash(rolledBack) {
  printf("> crashes\n");
  crashes++;
  for (r : 0 .. RUNS - 1) {
    if
    :: runIs[r] == OPEN || rolledBack && runIs[r] == CLOSED ->
         runIs[r] = (with(CRASH_BREAKS) -> BROKEN : OPEN);
         runLog[r] = 0;
         runTerm[r] = 0;
         runNamed[r] = runNamed[r] && !rolledBack
    :: else
    fi
  }
  judge()
}

active proctype Keeper() {
  do
  :: d_step { crashes < CRASHES && runIs[0] != ABSENT -> crash(false) }
  :: d_step { crashes < CRASHES && runIs[0] != ABSENT -> crash(true) }
  od
}
