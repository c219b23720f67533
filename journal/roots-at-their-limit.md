# Roots at their limit

**Decision: leaders and followers both apply a backlog in slices of 256 KiB, with a turn between them. A follower that has a host to itself measures its budget of work while it follows.**

## The problem

At their limit the roots' loops were only 70 to 83% busy, with any build. A prototype whose loop took 3.3 µs a trade should have settled 300,000 a second, and settled 224,000.

The old runs already held the clue. We took one second over the rate that settled, and subtracted the loop's time.

| The cash root's loop, µs a trade | Settled a second | Idle, µs a trade |
|---|---|---|
| 8.0; 7.7; 6.5 | 102,000; 108,000; 122,000 | 1.7; 1.6; 1.7 |
| 5.2; 5.3 | 145,000; 141,000 | 1.7; 1.8 |
| 4.1; 4.2; 3.5; 3.3 | 177,000; 176,000; 211,000; 224,000 | 1.6; 1.5; 1.3; 1.1 |

The idle time hardly depends on the loop. So something that costs about 1.5 µs a trade ran in turn with the loop, and not beside it. Sending and syncing the log cost about that.

## How it was found

Four cores cannot fill a root. We first made applying and syncing sleep, so that both took 20 times as long. That failed, as it had [before](flat-roots.md#why-a-roots-loop-is-never-full): the seven processes waited for cores, and bids lapsed.

`experiments/saturation` instead runs three real `Host`s in virtual time. Their code, sizes and limits are the product's. Each has a loop, a thread for sockets and a disk, whose costs are given. It has no keeper, and its messages change nothing. **So these figures are a model's, and no real root has been run at its limit since.**

With 0.002 µs a byte for sockets and for the disk, the loop was 96 to 99% busy, and we thought the guess wrong. The real runs had seven processes on one disk, and sent the log three times. With 0.005 and 0.006, which we chose to stand for that, the model stands idle as they did.

| Loop, µs a trade; round trip | As it was | The leader in slices | 24 entries in flight | Appends of 128 KiB | No budget | **All in slices** |
|---|---|---|---|---|---|---|
| 8; 0.2 ms | 82% | 85% | 75% | 83% | 82% | **89%** |
| 4; 0.2 ms | 82% | 87% | 85% | 84% | 83% | **98%** |
| 3; 0.2 ms | 81% | | 80% | 82% | 81% | **97%** |
| 3; 2 ms | 75% | | | | | **86%** |

Each cell is how busy the leader's loop is. At 3 µs that is 322,000 trades a second against 271,000.

Every entry in flight commits at about the same moment. The leader then applied them all, and proposed nothing meanwhile. The follower that it asked to confirm them did the same, and acknowledged nothing. Both then waited for the next entries to cross the wire and reach the disks.
The earlier trial sliced only the leader, so the follower kept the rhythm. More entries in flight only make the waves larger.

## A new leader crawled

The same model can lose its leader, and put the two that are left 30 ms apart.

| Thousands of trades a second, in each quarter of a second | | | | | | At 4 s |
|---|---|---|---|---|---|---|
| As it was | 9 | 0 | 35 | 5 | 5 | 5 |
| Now | 18 | 0 | 44 | 337 | 346 | 337 |

A host's [budget of work](one-budget-of-work.md) is the inputs that its leaders have had confirmed, over the time that it has worked. A follower worked and confirmed nothing, so its budget fell to the least: 1,000 inputs for each round trip.
It rose again only after each 100 ms of work, and a leader that is held back has little. A real turn has fixed costs that the model lacks, so we estimate that a real root crawled for a second or two. That was just when a site had been lost.

A follower that shares its host is still not counted. There the time that followers take is rightly kept from the leaders.
