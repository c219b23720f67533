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
