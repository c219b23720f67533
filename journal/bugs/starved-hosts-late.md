# Starved hosts told parties late

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

At a load average of about 100, [209 of 7,780 outcomes](../outside-check.md#runs-of-020) were late, and 190 of 2,405 funded trades expired.
At `89715f46` it showed again, with 39 replicas, the relays and the recorder all on three cores:

```sh
taskset -c 29-31 python3 -m outside run FOLDER --seed 680220860 --seconds 75
```

50 of 9,106 outcomes were late, and 2 of 2,870 funded trades expired. Seven failovers took 18.8 s.

## Cause

- The relays stalled for up to 1.3 s at a time, and a group whose answers are that slow [kept no leader](thirty-terms.md). One ledger reached term 5 with nothing struck.
- Many outcomes were booked in time, and heard up to 25 s later. The recorder leaves a replica after 1.2 s, and never waits longer as the Java client does. We think that its starved handshakes did not finish, but did not trace them.
- A failover that takes 5 s, several times in a row, outlasts the ladder whatever else is done.

## Fix

The first cause is fixed, as a run with delayed traffic [shows](thirty-terms.md#fix). Starvation that lasts, so that even the quickest round trips are slow, now [widens the descent](failovers-exceed-ladder.md).
The third is [sudden slowness](sudden-slowness.md), and is open.

At `2c1d88f3` the same command, on three cores of a machine at a load average of 35 to 65, told none of 7,900 outcomes late, and all 481 funded trades that it could judge settled.
Of 7,118 trades and transfers in all, 2,202 expired, each in a way that the check allows. The run still failed its limit on failovers: seven took 7.3 s, against 3. That is longer than a descent, so an outcome could have been late.

## Test

`SlowGroupTest`. `FailoversInTurnTest.aRefundIsBookedByTheDeadlineWhenEveryStepIsSlow` is expected to fail.
