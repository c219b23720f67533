# A root stood still for seconds while its heap grew

## Found by

The run on 128 machines, as [three dips](../where-the-time-goes.md#the-three-dips).

## How it showed

A root's replica stopped for up to 4 s and took gigabytes of memory meanwhile. With a site away, a pause at either replica stopped every trade.

## Cause

A busy process began with part of its heap, and touched new heap at once. G1 answers time in pauses with more heap, and adds it inside a pause. A virtual machine can take seconds over a fresh gigabyte.

## Fix

`provision` gives such a process `-Xms` equal to `-Xmx`. So that a huge machine does not take minutes to start it, that heap is at most 10,304 MiB, which holds the largest memory limit that is given unasked. `--memory-limit` and `--size` raise it.

`root-load` at 60,000 a second, with six replicas on three cores of a busy machine, one run each. The first heap has the proportions of those in the large run.

| Heap, MiB | Pauses that added over 200 MiB, ms | The longest other pause, ms | All six JVMs had started after, s |
|---|---|---|---|
| From 1,000 to 4,000 | 221, 385, 473, 752, 780, 1,280 and **1,676** | 154 | 7 |
| Fixed at 4,000 | None | 263 | 28 |

Both runs were short of cores, and settled about 11,000 a second with a p99 of 4 to 5 s. A run that began with 2,400 MiB and was offered 30,000 a second did not grow. Two more with the fixed heap ended in funding, with transfers to the rig's mock children unsettled. We did not find why. Their replicas had started up to 10 s apart, but an earlier build that was started so passed, as did one more run with the fixed heap.

We did not take `-XX:GCTimeRatio=1`, as packed processes have. A heap still grows with it when a marking ends, and [that has caused elections](../long-pauses-and-fair-lines.md#what-is-left).

## Cost

The process starts later, for each gigabyte that the machine's host has yet to supply. That took up to 5 s of one core on this overloaded machine, and 0.5 to 1.7 s on those of the large runs. At 5 s, a root on four cores takes 9 s longer. Hubs that share a machine now hold their whole shares of its memory, where they began with three fifths.

## Test

`MachinePlacementTest.aHubsHeapCannotGrowWithinAPause` and `aHubOnAHugeMachineTakesOnlyWhatItsMemoryLimitNeeds`.
