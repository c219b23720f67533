# Deep overloads told parties late

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

[Two runs on too few machines](../separate-machines.md#too-few-machines) told 57 and 65 parties late. In the second, one fund said nothing for 7 s. Their logs are gone, so we looked for whatever gives the same signs. Two things do.

## Cause

- **A queue that nobody paced.** A lock that waits in a link for longer than its deadline cannot end in time. In the load model, three times the capacity of a buyer's bank told 15,491 parties late, and a spell at a fifth of the speed told 504.
- **A group with no leader** for as long as its answers were slow, which fits the silent fund. On real processes, 15 s of round trips of 1.4 s took 12 of 13 ledgers to term 8 or more, and 83 of 2,903 outcomes were late.

## Fix

Buyers [have a window too](buying-branch-expires.md), and elections [follow the round trip](thirty-terms.md). None of those three runs then told anybody late.

## Repeated

The original runs had about five processes to a core. So we gave `full-stairs` the 45 processes of `small`'s network on eight cores, and rose to four times their capacity. The machine was doing other work.

```sh
./tidewater workload full-stairs work/stairs --network work/small/ledgers.csv --rate 12000 --seconds 50 --seed 883396727
taskset -c 24-31 ./tidewater bench --workload work/stairs --out work/result --unpacked
```

| Run | Load average | Told late |
|---|---|---|
| At `2c1d88f3` | 50 to 65 | **225,** all at one institution, after a silence of over 6 s |
| The same again, with its client traced | About 40 | None |
| With [a third cause](moving-stream-hears-late.md) fixed | 50 to 65 | None |

Three more runs offered `small` 14,000 a second, and forced two clients to change replicas every 10 s. At load averages of 40 to 70 nobody was late, with that fix or without.
The third had the fix, and other work took the load average to 115. Then **724 outcomes were late,** by up to 3.4 s, and 152,000 refusals came after their deadlines. Replicas were silent for over 1.2 s again and again, and there were six elections. So [starved hosts](starved-hosts-late.md) still tell parties late.

## Test

`OverloadTest.aFloodOfABuyingBranchSettlesAtCapacityAndTellsNobodyLate` and `oneAtAFifthTellsNobodyLate`, and `SlowGroupTest`.
