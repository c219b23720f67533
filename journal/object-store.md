# Old postings in an object store

## The problem

A record day leaves 29 GB of postings at a root and 60 at a large institution, on every replica and at the keeper. Ten years of that fit no node's disk.

## The design

The leader puts the oldest file, reads it back, and logs `Shipped`. The ledger's snapshots then name only the later pages.
Copies, backups, bases, the daily check and the deletion of files all go by what a snapshot names, so none of them knows of the store.

| Question | Chosen | Instead of |
|---|---|---|
| Who knows that a page has moved? | The log | Each replica for itself. Five mechanisms would have had to count absent pages as present |
| Who talks to the store? | The replicas | The keeper, as first planned. It has no key to check a page with, holds only what the last base had, and would have put statements on the thread that commits wait for |
| An object's name | Its file's number, and a random tag of the process that put it | The number alone: restored books use it again, and would overwrite what a later backup needs. A digest for each: 13 million of them in every snapshot |
| Encryption | The ledger's AES-GCM sealer, for each page, bound to its tag and number | Sealing a whole object, which a statement of eight pages would have to fetch |
| The library | The AWS SDK, with its Apache client | The JDK's HTTP connections, which were chosen at first to save threads and jars, and [could not end a stalled upload](bugs/stalled-put-stops-shipping.md) |
| Deleting | Left to the bucket's lifecycle rule | A key that may delete, on every replica |
| The alarm before a drop | Once for each keeping time | Before every drop, which after 400 days is always |

Only the chosen ones were built. Calls have a thread of their own, since three that hung would otherwise stop snapshots and the log's next file.

## Wrong guesses

We expected the keeper's disk to shrink by itself. It dropped a bundle only when none of its pages was needed, and a bundle held every series, so one move in it kept all for ever. Each series now has its own.

## What is left

Only SeaweedFS on loopback, over plain HTTP, has been tried, and no rate was measured. One page a minute finds a lost bucket, but not one bad object among millions: an audit export reads them all.
A neighbour that testifies for a rebuild may need shipped postings, and then waits for its store.
