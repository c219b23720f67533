/*
 * A root transfers to an institution, through a custodian. The other root is out and no keeper has the work.
 * The root's machines may then go back, and the custodian may be lost and rebuilt. See journal/root-seal.md.
 *
 * -DRULE picks the design, and -DPROPERTY what is demanded of it.
 */
#define NOTHING      0  /* as the product is */
#define CHILDS_WORD  1  /* the root stops when the institution says that it has booked a transfer */
#define SEAL         2  /* only when it shows a seal of the root's that the root's books lack */
#define ANY_SEAL     3  /* on any true seal */
#define AWAIT_CHILD  4  /* a root that has restarted serves only once its custodian has spoken */
#define HOLD         5  /* no outcome leaves the root before the other root has its bookmark */

#define FOUND_OUT    1  /* once the custodian has heard the institution, old books no longer serve */
#define NEVER_WRONG  2  /* old books never serve */
#define NOT_STOPPED  3  /* no child can stop a root that has lost nothing */
#define GOES_ON      4  /* nor can one neighbour's outage keep it from transferring */

bool atRoot, atCustodian, atInstitution, hasSeal;
bool wentBack, stopped, bookmarked;
bool otherRootIsOut = true, custodianIsUp = true, isHeard = true, awaitsChild;

#define serves (!stopped && !awaitsChild)
#define isOld (atInstitution && !atRoot)
#define mayTell (RULE != HOLD || bookmarked)

inline hear(says, shows) {
  stopped = (stopped ||
    (RULE == CHILDS_WORD && says) ||
    ((RULE == SEAL || RULE == AWAIT_CHILD) && shows && !atRoot) ||
    (RULE == ANY_SEAL && shows))
}

active proctype World() {
  do
  :: atomic { serves && !atRoot && !wentBack -> atRoot = true }
  :: atomic { otherRootIsOut -> otherRootIsOut = false }
  :: atomic { !otherRootIsOut && atRoot -> bookmarked = true }
  :: atomic { atRoot && mayTell && custodianIsUp && isHeard -> atCustodian = true }
  :: atomic { atCustodian -> atInstitution = true; hasSeal = true }
  /* The disaster. The root's machines go back, or only restart, and the custodian loses its books. */
  :: atomic {
       custodianIsUp && isHeard && !wentBack ->
       if
       :: wentBack = true; stopped = bookmarked; atRoot = false
       :: skip
       fi;
       custodianIsUp = false; isHeard = false; atCustodian = false;
       awaitsChild = (RULE == AWAIT_CHILD)
     }
  :: atomic { !custodianIsUp -> custodianIsUp = true; atCustodian = atRoot && mayTell }
  :: atomic { custodianIsUp && !isHeard -> hear(atInstitution && !atCustodian, hasSeal && !atCustodian); isHeard = true; awaitsChild = false }
  /* A child that lies can say anything, and show any seal that it was ever given. */
  :: atomic { PROPERTY == NOT_STOPPED && custodianIsUp -> hear(true, hasSeal) }
  :: PROPERTY == FOUND_OUT -> assert(!(isOld && isHeard && serves))
  :: PROPERTY == NEVER_WRONG -> assert(!(isOld && serves))
  :: PROPERTY == NOT_STOPPED -> assert(wentBack || !stopped)
  :: PROPERTY == GOES_ON -> assert(wentBack || !(awaitsChild || (otherRootIsOut && atRoot && !mayTell)))
  od
}
