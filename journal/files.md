# Files

*Figures were recorded at `0229539`.*

An operations desk sends its day as one file, and wants to know what became of every row. At first only the CLI read files, and sent them
as batches, so a system with nothing but HTTP could not. The server now reads them, and the CLI just passes the bytes on.

## Good rows beside bad ones

| Option | Why not, or why |
|---|---|
| All or nothing | It needs one log entry, and 100,000 instructions do not fit in the 2 MiB that a batch may take. |
| Take every row that reads | A malformed row often means that the whole file was misread, such as by its decimal mark. Its neighbours cannot be trusted. |
| **Nothing if the form is wrong, and otherwise row by row** | Chosen. References make a second upload harmless, so mending a file needs no record of the first. |

A file is therefore not a thing that the ledger knows. There is no file id, job or stored answer to replicate. To check this, we killed the
replica that was taking 100,000 rows. The command sent the file to another, which answered 12,500 as sent before and 87,500 as new.

## Aliases

A registered alias would be a logged command, a table in every snapshot, and a name space that desks share: "that alias is taken" tells one
desk about another. A digest of the path needs none of these. Its cost is that it cannot be turned back, so an upload that uses one
hashes the credential's paths, off the loop. That took 0.3 to 0.4 s for 100,000 accounts on a busy machine. An index would be faster, but
every ledger would pay for it in memory.

## Speed and memory

All on a busy machine, with nodes that have only the quick compiler, so the differences are rough.

| Change | 100,000 rows of CSV through the CLI |
|---|---|
| One batch of 1,000 at a time | 10.2 s at a load average of 54; 9.2 s through the API at 33 |
| Four batches of 500 in flight, and no pattern for a plain amount or a repeated deadline | 6.8 s at 25 |

We expected XML parsing to dominate a sese.023 upload. In a profile it was a tenth of the upload thread's samples. Parsing times was a
quarter, because each row is checked and then translated, so times are now read by a faster library.

A later profile of 100,000 messages, answered as sese.024, gave 1.3 s to starting the command and sending, 2.7 s to reading, 3.4 s to the ledger and 1.8 s to
the answer. No method stood out, but reading ran on one thread, and two thirds of it was drafting and checking rows. Up to three other threads now do that.
Three alternating pairs, on eight shared cores and answering in CSV:

| File | Before | After |
|---|---|---|
| sese.023 | 9.1, 8.9 and 9.8 s | 8.8, 8.4 and 8.4 s |
| CSV | 7.8, 7.7 and 6.5 s | 6.4, 7.2 and 6.0 s |

An earlier three for sese.023 gave 8.8, 7.5 and 8.3 s against 7.7, 7.1 and 12.2 s; the machine's load rose by half during that set. In single runs, the
optimising compiler gained about half a second, and a larger young generation nothing.

The first version built its answer in an array that doubled. It had to allow 65,000 rows at most in a heap of 640 MiB, which is the least
that a local node gets. With the answer gathered in pieces, that heap takes 100,000 messages and answers with 101 MB of sese.024.

## What we refuse to guess

A public sample with every term but no `SttlmParams` was accepted at first. That element is mandatory and is where a hold would be, so it
is now required. A buyer's sese.023 could have taken its deadline from the ticket, which would let it meet any seller. But then a wrong
settlement date would pass unseen, so its deadline is always its own day's cut-off.

Columns of the user's own are skipped, and at first so were `On Hold` and `cash acct`, which sent a row ahead unheld and on the wrong account.
Refusing every unknown column would refuse most real exports. So only a title that resembles a missing optional column is refused. One wrong
letter counts only in a long name, or `ticker` would pass for `ticket`. That still skipped a synonym such as `Value Date`, which instruction files [now read](misread-files.md#columns).

A comma as the separator was taken to prove a decimal point, so a typed `2.500` became 2.50. It now takes another number, or the option, to prove it.

## Uploads in 0.1.0

These are wall times for sales with tickets returned, on `./tidewater up` with five ledgers (15 processes, fsync and TLS) and a 32-core machine.
A cell is the median and range of three runs, each on a new network. The API was called with `curl`, and the command's time includes starting its JVM.

| 100,000 rows | CSV, 8 MB | sese.023, 62 MB | Commit | Machine |
|---|---|---|---|---|
| `instruct --out`, by `experiments/files/run` | 6.4 s (6.0 to 7.2) | 8.4 s (8.4 to 8.8) | `e3b83a6` | Eight cores, shared with other work |
| `instruct --out`, at worst | 10 s | 14 s | `482e612` | All cores busy |
| The API, answering in CSV, or in 101 MB of sese.024 | 5.9 s (5.6 to 6.2) | 8.7 s (8.1 to 9.8) | `72cfaea` | Load average 30 to 42 |
| The API, with the same file again | 3.3 s (3.0 to 3.7) | | `72cfaea` | The same |
| A dry run of it, after that | 3.4 s (3.4 to 3.7) | | `72cfaea` | The same |
| `instruct --check` | 2.4 s (1.9 to 3.3) | 3.5 s (2.7 to 4.2) | `72cfaea` | The same |

Through the API, 100 rows took 0.3 s and 10,000 took 1.1 s, in single runs at commit `0229539` and a load average of over 100. A file that uses an alias took
0.3 to 0.4 s on a ledger of 100,000 accounts. That time grows with the accounts that the credential can see, not with the rows.
