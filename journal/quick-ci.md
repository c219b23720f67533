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
