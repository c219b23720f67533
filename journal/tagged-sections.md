# Tagged sections

**Problem.** A snapshot was its parts end to end. A new field meant a branch on the version in a live class: 58 `isBefore` tests in 35 files after three releases. Some branches ran live logic on old data, as when a restore called `WaitingParties.asks`.
So nobody could redesign a class without also keeping its two earlier selves, and two features could not change the snapshot at once.

**Choice.** Each part lists its own `Section`s. An absent one starts empty, and an unknown one is refused before any is read. The `migration` package cuts old books into sections in the layouts of 0.3.0,
and a section that has changed since takes one more step there. It knows the live classes only by their tags and the ledger's configuration, and spells out every old size and constant.

## The container

| Option | Verdict |
|---|---|
| A tag and a length before each section | The length is not known until the section is written, and a large book is written as a stream |
| A chunk for each section | About 30 chunks for a ledger that had two, each a block of the file and a part of a copy |
| Pieces with a tag each, packed into chunks | Chosen. A section streams out, and is read in place with no copy. It adds the tag and 8 bytes for each MiB |

Since absence is legal, a lost last chunk would have opened as a ledger with no history. An empty tag therefore ends the books.

## The library

| Option | Verdict |
|---|---|
| Protocol Buffers | Needs a compiler in the build and a second set of classes, and does not promise the same bytes for the same value. Replicas' snapshots are compared by hash |
| Jackson with CBOR | Smaller, but one more dependency to save a few hundred bytes a ledger |
| Jackson with JSON, from records | Chosen for the context, closures, recovery, roster and credentials. It is in the jar already, a migration can write it with no live class, and constants are stored by name |

None of these was timed: the sections are small, and are encoded off the loop. Books, instructions, relays, venues, outboxes and history stay flat.

## Migrating

| Option | Verdict |
|---|---|
| Keep the old classes, and convert objects | Keeps three copies of the ledger's code |
| Have each release's jar convert to the next | Upgrading from 0.1.0 would need every release between, and a backup would need them all to restore |
| Convert bytes to bytes | Chosen. Most fields are copied by size, and only open instructions are parsed into records |

Sealed pages of history are not converted, since an auditor holds the hashes of their chain. So the readers of 0.1.0's postings and outcomes stay beside today's, chosen by a record's first byte.
Release 0.1.0 stored a no-break space as a plain one, and no migration can know which of its spaces were which. So the ledger refuses a reference that differs only so from one of that time.

## How we know that nothing changed

The samples now have a network with a trade at every step from each of the three releases, and `BusyDayTest` plays each day to its end. But they have few waiting lines, which is where the layouts differ most.
So once, we ran each release's own ledger tests with a hook at every restore. It opened the same bytes with 0.3.0 and with the migration, and compared every flat section, the memory used and the next timer.

| Books of | States | With a waiting line | Differences |
|---|---|---|---|
| 0.1.0 | 17,800 | 4,804 | The key for pauses, which is a digest of instructions that are now spelt otherwise |
| 0.2.0 | 29,689 | 11,640 | One: an instruction that had asked was left among those with no room. The migration was mended |
| 0.3.0 | 29,338 | 12,107 | Books with no key for pauses get one, as older books did |

We had guessed that the flat layouts would be the hard part. The one fault was in the one place where the old restore had run live logic.
One thing differs on purpose: an instruction of 0.2.0 or earlier that had asked with a priority is watched for a stall from the upgrade on, but sends no probe at once.
