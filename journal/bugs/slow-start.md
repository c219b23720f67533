# A replica took half a minute to start

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

After [two power losses](../outside-check.md#the-last-run-of-020), one replica on a one-core machine took 29 and 22 s to start, where the quickest took 3. Its group waited for it, so two replicas were out for over a minute.

## Cause

That machine is gone. We started a replica with 25 MB of data from an outside check on one core, and traced it:

| Each sync takes | Until it first dials its peers | Processor time |
|---|---|---|
| Its usual time | 5.9 s | 5.5 s |
| 900 ms more | 20.3 s | 6.4 s |

Nothing waits on a timer or a peer. A start makes 16 syncs in a row, and writes one blank segment of 8 MiB. So a slow disk or a shared core is enough to explain that run, which had both at times. Which it was, we cannot say.

## Fix

None. It is a matter of speed, and no answer or deadline rests on it while a majority runs. Six of those syncs make what a start has read durable, and [must stay](failed-sync-believed.md).

## Why it breaks no promise

No document bounds the time of a start. Those that depend on one count a starting replica as failed:

| Promise | In that run |
|---|---|
| [Saved on a majority](../../docs/start/promises.md) | One replica had lost its disk and one was starting. The rules then demand that the group waits, and nothing was lost |
| By the deadline | It holds while only minorities fail, or through an outage of 3 s. Every replica had lost power, and the quickest start takes those 3 s |
| The operator's tools | `up` waits five minutes for a start, and `restart` stops no replica before the last has caught up |

## Test

None, since there is no fault to show.
