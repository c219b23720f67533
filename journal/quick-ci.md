# Quick CI

`.ci/run` took 38 minutes on 32 cores, and every change waits for it. Its parts ran one after another, and only `cli` forked its tests.
The aim was 15 minutes with no check dropped.

Every figure here is from one run, on a machine that other builds shared. Compare them only roughly.

## Where the time went

| Part | Before | Its longest classes |
|---|---|---|
| Compiling with Error Prone | 2 min on 8 cores | |
| `cli` | 1,560 s of test classes | `RunbooksTest` 227 s, `MembershipTest` 226 s, `PackedProcessesTest` 133 s |
| `simulator` | | `SeedsTest` 113 s, on two threads |
| `server` | | `ClientPatienceTest` 105 s, nearly all of it waiting |
| Planted bugs | 68 core-minutes | Four of 36 bugs took 150 to 470 seeds |
| The model | 1,660 s of searches | |

## What each change gained

| Change | Gain |
|---|---|
| One build, and then the parts side by side | 38 min became 13:56, with the changes below but before pinning. The planted bugs set that time, at a low priority and with a pause of 75 s |
| Forks in every module | `cli`'s 1,560 s of classes took 5:22 in eight JVMs. Its longest class is the floor |
| Virtual time in `ClientPatienceTest` | 105 s became 8 to 12 s. What remains is mostly two child JVMs |
| Each planted bug's last seed first | After an hour of other changes, 30 of 36 seeds still caught their bugs, so 30 runs replaced about 670. It has not been timed by itself |
| More threads for `SeedsTest` | None seen: 166 s on eight threads of a saturated machine. It has not been timed on a quiet one |
| Each part pinned to its own cores | See below |

## Testing modules side by side

Maven tests a module only after those that it needs, so `-T` leaves the chain from `ledger` to `rigs` serial. Installing the jars first would
write to the contributor's repository. So each module gets its own `mvn verify -pl NAME -am`, with two profiles: `-Dmodule` skips the other
modules' tests, and `-Dbuilt` skips all that would write a class or a jar. Choosing tests by a pattern of names would drop a misnamed class in silence.

Failsafe 3.6 ignores `-DskipTests`, so the build also passes `-DskipITs`.

## The load

Our wrong guess was that a weight for each part, summed to 32, would bound the load. It reached 150, and another build had 56 threads running in one sample.
A JVM sizes its collector, its compiler and Surefire's forks by the cores that it sees. One upgrade failed there, because no trade was open at its kill.
Parts are now pinned with `taskset`.

The whole run has not been timed since. These parts were run pinned, on cores that other builds also used:

| Part | Cores | Time | Runnable threads, mean |
|---|---|---|---|
| The build | 8 | 2:31 | 5 |
| Tests of `cli`, in four JVMs | 8 | 8:55 | 17 |
| Upgrades from 0.1.0 and 0.2.0 | 4 each | 4:08 and 1:20 | 5 and 12 |
| Crash loops | 4 | 2:24 | 17 |

A part that starts a network has several threads for each core, so the load may still pass 40. Those threads wait only for their own part's cores.
If `cli` comes to set the time, split `RunbooksTest` and `MembershipTest`: Surefire does not start the longest class first.

## Ports

A `PortLease` keeps its block only while its process lives. So a network that `up` made had no claim while it was down, and another fork could take its ports.

| Option | Verdict |
|---|---|
| A network namespace for each fork | Some systems deny them to users, and `mvn verify` must work there |
| A range of ports for each fork | Two checkouts would use the same small range |
| A link from each block to its network's folder | Chosen. Other leases take such a block last, and deleting the folder frees it |

Old releases know nothing of the links, so each upgrade runs in a namespace, or alone where there are none.

## The client's time

The client read `System.nanoTime()` beside its loop's timers. It now reads the loop's clock, and `StillLoop` is a loop whose clock a test moves, 0.1 ms
between two polls of real sockets. The tests keep their limits, which now count virtual seconds. Six faults put into the client's patience failed all six tests that had waited.

`BusyClientTest` counted connections. A client that has waited 150 ms asks a second replica who leads, and that connection makes it ask the first for its card, on
one more connection. So any slow reply changed the count. The test now runs with the client's time stopped, and keeps its assertions. It passes with a stall of 1.2 s,
and fails if the client opens five connections, or opens them early.

# From 25 minutes again

By 0.5.0 the run took 21 to 30 minutes, and failed now and then. The figures below are from four cores of a machine that seven other builds shared, so they are rough.

## What a seed costs

One seed had been timed at 15 and 27 s. We looked for waste in the simulator, and found little. A seed has 100,000 to 700,000 events of about 10 µs each, and its profile is flat:
the largest single items are the search of disks for acknowledged references (4%), and the reflection in `Fixtures` (5%).

The cost was the JIT compiler's.

| Seeds 1 to 5, on one core | Seconds each |
|---|---|
| The first in a new JVM | 17 to 19, besides the compiler's own threads |
| The next four, with both compilers | 4.1 to 5.3 |
| The next four, with the quick compiler only | 7.8 to 13.8 |
| One stage, on the smallest network, in a warm JVM | 0.3 to 2.5 |

So 2,000 seeds take two to three core-hours, if they run in one JVM.

## The limit on a seed

`Campaign` failed a seed after 120 s of real time, which a sound seed reached on a crowded machine. A count of events cannot see a loop inside one event, so there are two limits:
20 million events, and a minute of the thread's own processor time in one event. Neither throws a `Violation`, so neither can pass for a planted bug's catch.

## Planted bugs

Each bug had a compiler and two cold JVMs, about 40 s before any search. Three bugs needed 283 to 401 whole seeds, and any change to the code moved those seeds.

| Option | Verdict |
|---|---|
| A script for each bug | Cheapest, but it would no longer show that random seeds find the bug |
| A class loader for each bug | It pays the compiler again each time. Kept for a patch that changes more than the bodies of methods |
| Redefining the patched classes in a warm JVM | Chosen. Only the code that depends on them is compiled again |
| Aiming: one stage, with some draws fixed | Chosen. An aimed seed is one that chance could have drawn |

With a first guess at each aim, 39 of 62 bugs failed in some way within four seeds. The others each taught us something about the simulator:

| Bug | Why seeds missed it | Change |
|---|---|---|
| `commit-on-a-minority` | It only shows in groups of five | Aim at those: 10 of 12 seeds |
| `confirm-with-old-answers` | A read also waits for the entries that its leader has sent, and the deaf leader was sent more all the time. Our first guess was that news of its successor came too soon, and losing that news changed nothing | Half the deaf leaders get no writes after the clog. From seed 321 to 2 of 24 |
| `bid-answers-ready` | A second buyer must bid between READY and the first buyer's lock, from a third institution. Holding every deal, to get more READYs, found nothing in 300 seeds of the smallest network, which has only two | Half the second buyers bid when READY is sent. From seed 283 to 2 of 16 |
| `vouch-for-a-bad-tail` | Few faults are vouches. Its old catch was a stalled network, not a lost write | Aim at vouches: 2 of 12 seeds, by promise 3 |
| Three bugs of the keeper | The ledger came back behind its neighbours and froze, and the seed failed only when a script gave up waiting | That is now a broken promise 3. Our first version took any freeze for it, and failed three of six seeds with no bug |

`base-without-its-pages` and `wait-for-a-broken-run` stall a group and lose nothing, so their promise is progress, in simulated time.
The weakest aims catch their bugs in one seed of 30 to 100: `keep-what-was-open`, `take-notes-in-any-order` and three of rebuilds.
All 68 bugs and their controls took about 25 core-minutes on crowded cores, with the searches for the seeds that had moved.

## The schedule

A part that runs real processes waits for much of its time, yet needs its cores at once when it wakes. A part that only computes can wait. So the first kind is pinned, and the second runs on all cores
in the kernel's idle class. A smaller part may now overtake a larger one.

`cli` had five JVMs on ten shared cores. Each of a network's 16 JVMs takes about 3 s of processor time to start, so a start starved the networks of the other four. Each share now has one JVM and its own cores.
Shares are chosen by patterns, and the last takes all that the others exclude. A dry run showed that they add up to the same 63 classes.

| Considered | Why not |
|---|---|
| One network for all console, client and file tests | A start costs 50 core-seconds, so all these starts are about 4% of the run. Most of the classes change a whole ledger: four eyes, cards, a restore, the ladder |
| Class-data archives for the tests' nodes | They need a class path of jars, and a training run before the tests. Not tried. It is the next thing to try, since most of `cli`'s time is JVMs starting |
| Building old releases from time zero | With an empty Maven repository they would download the same files as the build, at the same moment. The model fills that time instead |

## Tests that failed now and then

| Test | Cause | Change |
|---|---|---|
| `ConsoleControlsTest` | It clicks during an attempt, which lapses after 10 s. A pause of 11 s before the click gave the recorded failure | Its network has attempts of ten minutes. It passes with that pause |
| `RunbooksTest`, two cases | The trades beside them had 60 s, and the runbook starts a dozen JVMs while their ledger is down | Those trades outlast the test, and must all settle as before. The cases no longer run alone, and pass on two cores, in 278 s together |
| `MembershipTest` | Not reproduced. It passed on two cores that it shared with another network and a compiler, in 793 s. Its one failure, no answer in 10 s, fits a start of other networks on its cores | None in the test. In CI it has four cores of its own |
| `ExitCodesTest` | Not reproduced in four whole runs on two cores, three of them beside `MembershipTest`. We guessed that its release would not lock once the paused root was missed, but it passes after a pause of 6 s | None |
| `RebuildRunbookTest` | Not reproduced in one run on two shared cores, of 329 s | None |

## Two whole runs of the new schedule

| Commit | Caches | Beside it | Took | Parts |
|---|---|---|---|---|
| `3f4b1993` | Two old releases | Other builds, on about eight cores | 26:00 | 40 of 43. Two faults of the product and one of a test |
| `0551c0a7` | All | One small network, for five minutes | 20:58 | 43 of 43 |

**So the aim of 15 minutes is missed,** and our estimate of 13.5 was wrong. The parts took about 380 core-minutes, which is 12 minutes of 32 cores, and the machine was full for most of the run.

- `ledger` is pinned and near the end of the list. It began at 13:42, and ran alone for the last three minutes. Its tests read no clock, so start it first, with more JVMs.
- `upgrade-live` began at 12:18, and `cli-operate` took 13 minutes. Start the first earlier, and split the second.
- The simulator takes 48 core-minutes, `analysis` 23 and the planted bugs 21. In the idle class they ended at 13 to 17 minutes. Less work is the only cure for those.
