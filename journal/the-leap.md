# The leap

**Decision: `bench` warms up with rounds of 20 s. No loop waits for a lock that another holds for a socket buffer or a random number. A keeper spreads its syncs.**
These remove some causes of the leap. They do not reach the aim of 65,000 trades a second.

## The problem

At 30,000 a second on 32 cores, the p99 was 550 to 830 ms for 10 to 15 s. It then [leapt to seconds](cost-of-0.6.md), with about ten cores idle.

Unless a section says otherwise, figures are from `eighth` by name on 8 cores of a machine that had much other work. The same build ran up to three times slower from one minute to the next.
Each figure is one run. Trust the counts and the shares of a profile more than the times.

## The first ten seconds are not the steady state

Four trades in a hundred never settle. Their guesses end after 5 to 9 s, they then match by notes, and they expire at 18 s. The warm-up's own failures expired after one second, so it never ran that code.

| At 3,500 a second | 2 to 6 s | 7 to 11 s | 17 to 21 s |
|---|---|---|---|
| Samples in applying | 2,575 | 3,333 | 2,867, in a backlog |
| Of those, in mail and in parties' timers | 85 | 457 | 450 |
| Loops' samples in code that is not optimised | 209 | 642 | 385 |
| The optimising compilers' cores | 0.5 | 1.1 | 2.5 |

So applying grows by about a quarter, and half of that stays. The first new branch throws away each large method that holds it, in every process. The backlog that follows takes admission's cold branches, which throws away more.

| The warm-up | Compilers, µs a trade | Methods thrown away in 35 s, in each process | Settled, % of the ideal count |
|---|---|---|---|
| Rounds of 2 s | 449 | 50 to 80 | 93 |
| Ending with a round of 20 s | 212 | About 30 | 99.96 |

**This is a gain of the rig.** It measures a network that has run for a while. A process that has just started still pays, and the lasting part is still paid by all.
The second warm-up was also 15 s longer, and the first run logged its compilations.

## Locks that every loop shared

Before it gave out a buffer, `SocketBuffers` asked Netty how much memory was in use. That locks every arena in turn, and all of a process's loops did it at each read from a client. A loop that lost its core while it held one stopped the others.
The pool is now measured only after a quarter of its room has been taken, and has up to 32 arenas in place of 4. Bookmarks also drew their nonces from a generator that has one lock for the whole process, and each host now has its own.

| Loops were blocked, by a profile of locks | |
|---|---|
| Before: 27 loops at 2,000 a second, for 12 s | 607 ms on arenas, and 16 on the generator |
| After: 12 loops at 3,500 a second, for 20 s | None |

The two runs differ in more than the change. We did not time its gain on 32 cores.

## The keeper of 665 ledgers

Each new file of a keeper's shared log needs a sync of every ledger's files. A heap of 512 MB kept that file to 32 MB, which `full` fills in under half a second at 30,000 trades. So the keeper synced without pause, 16 files at a time, on the disk that all the logs use.
That was 1.1% of the nodes' samples. Meanwhile it wrote nothing else, and passed no ledger's own fence.

A keeper of 100 ledgers or more may now have 4 GB, and its files are then up to 256 MB. The syncs go four at a time, over several rounds. This was not timed alone.

## On 32 cores

`full` by name was offered 28,000 a second for 20 s, 34,000 for 15 s and 40,000 for 15 s. The build had the long warm-up and the larger keeper, but neither the spread syncs nor the change to the locks. The runs are in the order in which they were made, on one fresh machine.

| Loops that lead; young generation; other options | Wait for the host, core-seconds | Settled, % of the ideal count | The servers' µs a trade | Collections: count; mean, ms |
|---|---|---|---|---|
| 15; 1.5 GB | 1,586 | 66 | 1,058 | 108; 48 |
| 19; 1.5 GB | 1,228 | 73, and 16,820 told late | 1,022 | 109; 37 |
| 19; 4 GB | 498 | 53 | 1,169 | 35; 71 |
| 19; 4 GB; no traps | 470 | 68 | 1,145 | 42; 51 |
| 19; 4 GB; collectors at a higher priority than loops | 172 | 78 | 904 | 42; 50 |
| 23; 4 GB | 143 | 67, and 7,242 told late | 1,135 | 39; 47 |

**None held 28,000 within 1 s for 20 s,** and the host's wait hides any difference between the settings. The last run began at a p99 of 636 and 861 ms, and leapt all the same, with its compilers idle. So the warm-up is not the whole cause.

The wait for the host falls from run to run, here and in both series in [the earlier page](cost-of-0.6.md). That suggests the first touch of a virtual machine's memory, more than other tenants: the page cache grows by half a gigabyte a second. We did not prove it.

## A collapse, and its hints

`full` on 8 cores was offered 7,000 a second, and carried 4,000 for the first ten seconds. It then fell to about 1,200, and told 67,071 parties late. Three things fed it:

- Once the lag passes 390 ms, every guessing taker seems pressed, and sends a `HINT` at each review. Mail was over a quarter of applying, and a settled trade sent 48 KB in place of 14.
- Clients shook hands again and repeated their batches, most likely after 1.2 s of silence. Handshakes were 3% of the nodes' samples, and repeats 2.5% of applying.
- The compilers took two cores of the eight, for paths that only a backlog takes.

| Hints while many trades are in a queue | Notes in four overloads of `LoadModel` | Accepted trades that expired, where one buyer in fifty states another amount | `full` on 8 cores: settled; told late; KB sent a trade |
|---|---|---|---|
| **As shipped** | 1,001; 2,585; 5,112; 3,937 | 14; 127; 97; 58 | 85,728; 67,071; 48 |
| Only once a guess is overdue | 789; 2,054; 2,975; 2,735 | 21; 174; 136; 79 | Not run |
| None | Not counted | 27; 183; 161; 79 | 96,599; 11,055; 27 |

Without hints the network still collapsed, and more accepted trades expired in the model. So we shipped neither, and kept [the patch](../experiments/fewer-hints). [One hint for each guess](one-hint.md) has since replaced one at each review.

## What lost, and wrong guesses

| Idea | Result |
|---|---|
| A few giant compiled methods, to be cut at their seams | The compiler's log has none. A process compiled 6,359 methods, and the dearest took 3% of the time |
| `-XX:PerMethodTrapLimit=1`, so that a method bets on no branch after its first loss | A third as many methods were thrown away. The compilers took 21 µs a trade against 30 when warm, and 163 and 229 against 177 when cold. Compiled code was between 2% quicker and 7% slower. Too little to ship unproved |
| Loops that beat in step, and so crowd the cores together | Each host's clock has its own origin already |
| Loops that block on the disk | None of the samples of their state was a wait for it, at 12,000 a second |
| Needless visits | A leaf's leader makes 4.7 for each entry: the beat, the commit, the answers, and two for its bookmark. A follower makes one |
| A few large sources of garbage | A trade allocates about 170 KB, and no place has a twentieth of it |

## Bytes

At 12,000 a second, after the long warm-up, a trade wrote 19 to 21 KB. By the threads' own counts, which come to a little more, logs and snapshots were 13.6, history 3.7, and the keeper 6.4. The aim of 10 is missed, for [the reasons known already](bytes-on-disk.md).
