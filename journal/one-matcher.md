# One matcher

**Decision: every instruction by name has a listing from the moment that it comes, and guessing is a state of that listing. Two instructions of which only one has a common id are strangers, and match last.**

## The problem

A guess had no listing, so for five seconds neither ledger knew of it. A [stranger took its trade](bugs/common-id-loses-to-stranger.md), [twins crossed](bugs/twins-cross-and-never-match.md), and the search that stood in for an index [stopped a ledger](bugs/accepting-allegements-hangs-ledger.md) and [made a replica diverge](bugs/reading-allegements-diverges-replica.md).

## Options

| Option | Result |
|---|---|
| Delete the guess | Tried. Ten tests of load failed, and two floods settled 147 and 192 a second where 375 is demanded |
| Refuse every pair with an id on one side only | Argued. It is the only rule under which twins never cross, but the manual promises that such pairs match |
| Only make strangers wait out a guess | Argued. A backlog prolongs a guess without limit, so no wait is long enough |
| A new note that asks for a namesake | Argued. It costs a round trip, and works only once both routes speak it |
| **The taker's offer goes ahead of its TAKE, and the issuer may turn it away** | Chosen. It needs no new note. The issuer answers WITHDRAW and offers the ticket again, as it did for a taker that had expired |

The taker's ledger makes the same check among its own instructions. A namesake counts even if its other terms differ, since one of the two is then about to be amended.

Neither ledger knows of a namesake that is yet to be instructed. So strangers also wait 5 s from when they meet, but only out of the time that an attempt does not need. Both checks run however short the time is.

## The cost

A trade that settles by its guess now has a listing at each ledger: 820 bytes while it is open, and two entries in a tree. Its processor time was not measured.

## The day between two desks

`TwoDesksTest` once waited two minutes in vain. We first blamed slow syncs, under which guesses end at one a second.
But that day has twins, and one in five has no id. If the second desk's file comes while the first one's guesses are ending, they cross, and no wait helps.
`TwinsTest.afterOneDesksWholeDayEachFindsItsOwnKindAtAnyPace` is that case in virtual time, and all eight of its seeds failed. The failed run itself left no record, so this cause is inferred.
