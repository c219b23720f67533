# Four checks that had been loosened

Each had been changed after it failed.

| Check | How it was loosened | Now |
|---|---|---|
| Dates under a jump of a whole ledger's clocks | The fault was counted as 8 s longer | No step of a clock excuses anything in the outside check, for any length of time. The log no longer follows one |
| A statement's period | A refusal was excused while most clocks were behind | The excuse is gone, as is the same allowance for whether a statement is final |
| A replica forgets nothing in a crash | Counted from the end of a sync beside the loop, not of the turn | The first rule still holds wherever a host syncs on its loop. Beside the loop, whatever a replica has told a peer counts from the moment that it leaves |
| A leader outlasts one sync of 700 ms | 130 ms, and one election at 700 | Those stay. No payment may now wait as long as that sync, and at a follower it may cause no election |

## Why the last two are replaced, and not restored

A host that syncs beside its loop holds a term or an entry in memory before its disk does. Forgetting that is harmless unless somebody relied on it, and a peer can rely only on what it was sent. So the judge reads the packets.

For its first 300 ms, a sync of 700 ms cannot be told from a disk that has hung. The ladder allows about 430 ms for each of seven failovers, so the leader must be replaced before that sync ends.
A leader that stayed would hold every payment for the whole of it, so the new test asks more for the client than the first did.
