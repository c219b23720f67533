# One budget for memory

## The problem

Five classes each kept part of a process's accounts: limits, use, files, direct memory and requests. A ledger with no limit had rules of its own, kept in the server, which logged what it should refuse.
That came an entry late, so a ledger that filled quickly overshot.

## Decision

`MemoryBudget` holds every ledger's limit and use, and leases the rest. A ledger with no limit of its own is given a share, which is logged from 70% of it. The ledger then refuses by the code that serves a limit.

| Option | Verdict |
|---|---|
| A fixed limit for every packed ledger | Not built. A process with 222 ledgers and 8 GiB would give each 15 MiB, and one dealer's part of an auction needs hundreds |
| Raising each limit through the log as it fills | Not built. Limits are never lowered, so one burst would keep the room for good |
| A share that lapses after three seconds | Chosen. It costs no entry until a ledger is near it |

A share never refuses a lock, and refuses EXPECTs only from 100%. It can shrink below what is in use, and open work must still end.

## What is left

Rooms for downloads, files and requests still decide who gives way, and requests are counted apart, since each touches the count. A raise still [passes over a replica that it cannot reach](bugs/raise-skips-unreachable-replica.md), and under 48 MiB of direct memory a process can still halt.

## Shares, downloads and uploads

A process whose heap is too small refuses to start, and names the `-Xmx` that it needs. One with under 48 MiB of direct memory (`-XX:MaxDirectMemorySize`, by default the heap's size) warns, and may halt under load.

`provision` writes each process's `jvm.options`, sharing 80% of a machine's memory by how busy each is expected to be. It gives each ledger the limit that its smallest heap can hold, up to 4,096 MiB, as do `join` and an `upgrade` from 0.1.0. `upgrade` and `restore` warn of a ledger that uses 75% of its limit already.
`provision --memory-limit` sizes the heaps from the limit instead. A packed ledger, or one whose `node.json` leaves it out, has a **share** for its limit: what the heap holds, less four fifths of what the other ledgers take, but at least an eighth of an even part. The process logs when one is near its share.

- A full ledger answers 429: to a new account from 85% of the limit, and to an instruction from 95%. It refuses its children's EXPECTs from 95% and their locks from 100%, as it does raising a priority from 0. What is open still ends. To make room, [raise the limit](../docs/operate/operations.md#raise-a-limit).
- A backup, an export or a long whole listing keeps the ledger as it was, so a ledger that is over half full serves one at a time from each replica, and the next gets a 429.
  A download that is not an operator's is broken off to make room for an operator's, or for anyone's after five minutes. Any is broken off if a replica in its process must take a peer's copy and has no room for both.
- Files that are being uploaded share the heap's margin with downloads. Where both would not fit, the later one gets a 429, unless it is an operator's download. A copy breaks off files too, and their clients send them again.

## What is counted

| Counted | Bytes |
|---|---|
| An account, with one holding of under 4 billion units | 66 and its name |
| Otherwise each holding, and each asset that the ledger holds | 56, and 24 for its account |
| An open instruction | 1,400 and three times its terms; a block 115 more for each allocation |
| A priority above 0 | 300, and 150 for each account that pays |
| Each asset that has been credited, for its [pauses](../docs/integrate/liquidity.md#the-pause) | 48 to 720 |
| An EXPECT or a lock, and a bid at the cash root | 160 |
| An attempt, at the ledger that decides it, until its cut-off | 72 |
| A buyer that the cash root has heard of | 64 |
| A message that a neighbour has not acknowledged | 256 |
| The [index](../docs/internals/history.md#sizing) of finished instructions | At most a sixteenth of the limit |

So 2 million accounts with four holdings each and 200,000 open instructions need a limit of about 1,200 MiB, and a heap of 3 GiB.
`scenario large-ledger` builds one, and demands that no backup, listing, snapshot or copy holds its leader's loop for over 50 ms.
