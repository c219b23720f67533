# An hour's memory

**We found no leak.** On 128 machines, used memory was [still rising by 40 MB a minute](where-the-time-goes.md#drift) after ten minutes, with about 16 replicas on each.

We ran `tiny --unpacked --by-name` at 60 trades a second for 65 minutes, which is 18 replicas and a keeper. It settled all 224,500 trades that could, and passed every check. Every ten minutes we took class histograms and the JVM's account of native memory from 13 of the processes.

| Minutes | 0 | 14 | 29 | 43 | 58 |
|---|---|---|---|---|---|
| All 19 processes, anonymous resident memory, MB | 2,083 | 2,117 | 2,225 | 2,243 | 2,265 |
| Threads | 476 | 490 | 493 | 494 | 494 |
| Open files and sockets | 826 | 844 | 855 | 863 | 848 |

| One replica's live heap, MB | At the start | After 58 minutes | What grew most |
|---|---|---|---|
| An institution | 14.2 | 19.2 | Arrays of `long`, by 2.2 MB, which is 12 bytes for each side of a trade |
| The custodian | 14.2 | 14.5 | |
| The depository | 15.8 | 17.1 | |
| The cash root | 13.7 | 16.3 | Arrays of bytes, by 1.6 MB |
| The keeper | 9.7 | 10.8 | |

- The institutions' arrays are the only ones that grew in step with the trades. We take them for [the index's](index-on-disk.md) newest keys and cached filters, which stop at a sixteenth of the memory limit. The run was far too short to reach that.
- Each ledger keeps one more tag every 5 s, up to 8,192.
- Outside the heap only compiled code grew by much, from 217 to 246 MB. The heaps' committed size went from 400 to 577 MB, and the full collections of our histograms may have caused some of that.

In the second half hour all 19 rose by 1.4 MB a minute together. At the large run's rate, 12 bytes a side would be 3 MB a minute for each machine. The rest of its 40 was probably heaps that were still filling, which `provision` bounds at four fifths of a machine. That is an inference: this run had a small fraction of the load, and no process with G1.

From the 26th minute the network was confined to one core of a busy machine, and its p50 rose from 240 ms to between 500 and 1,050. So the run does not show whether the wait grows with time.
