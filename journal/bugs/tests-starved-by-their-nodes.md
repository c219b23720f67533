# In CI, a test is starved by its own nodes

## Found by

Our search for the cause of [a late outcome in the chaos test](chaos-calls-waiting-payments-late.md).

## How it showed

Tests with real processes failed only inside a whole run of CI, though each part has cores of its own.

## Cause

With `sched_autogroup_enabled`, Linux shares a core out among sessions first. Each node is started with `setsid`, and so has a whole share. All parts of CI had one session between them, whose share was spread over every busy core.
So whenever a test's nodes filled its cores, as at every start, the test's own process got a small part of what one node got. That process holds the clients, and in the chaos test the proxies that carry every link.

We imitated that by giving the chaos rig's session a nice value of 15, on three cores. Links then stood still for 3.8 s, and the least time that any party had in hand fell from 4.6 and 5.5 s to 2.6 s.
This would also explain the one recorded failure of `MembershipTest`, which got no answer in 10 s, but we have not reproduced that.

## Fix

Each part has a session of its own. Those in the idle class give theirs a nice value of 19, since that class counts only within a session. `.ci/run` passes on the signals that end it.

The chaos test's part also has six cores, where it had four. Its 20 JVMs had kept 3.3 of those busy on average, and the promise that it checks does not hold on starved machines.

**What is left.** On three cores beside two busy loops the test passed, but with only 1.0 s in hand. The Java client's stream was 5 to 6 s behind the replicas' own three times, with at most one replica of its ledger at fault.
We think that it leaves a replica after 1.2 s of silence, and that the next one's handshake then takes as long again. That was not traced or mended, and could also be what CI met.

## Test

None. It was checked by reading `/proc/self/autogroup` in a part.
