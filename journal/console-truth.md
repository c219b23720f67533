# A console that says only what it knows

Used as a desk and as a custodian would use it, the console said things that were false. Its tree failed to add up in 16 of 39 refreshes at 20 trades a
second. It kept "Fresh" on a dead replica's figures, and told a custodian that there was no trade while trades passed.

## The tree

Each open group was a read of its own.

| Option | Outcome |
|---|---|
| Read `levels=5` and hide the closed groups | Not built: one closed group of 100,000 accounts would fill every page |
| Read again until the levels agree | Not built: it need never end under load, and a paged group cannot be summed |
| One call that names the open groups | Chosen. `balances/tree` runs the same queries between two entries of the log, so the ledger did not change |

The test moves a share after every read. The old page showed a group with 997 over its only account with 996.
The call must fit a first line of 4 KiB and 10,000 rows, so the page closes the oldest group past either.
The other parts stay separate reads. They can be a refresh apart.

## Old figures

A paused replica refuses nothing, and a browser does not show a page the `102` heartbeat. A shorter time-out would abandon fresh reads that may rightly take
four seconds. So a call keeps its 15 s, but its part is marked once it is 1.5 s late, and a late health check, made every second, marks every part.
Four pauses were marked after 1.5, 1.9, 2.2 and 2.5 s, on a busy machine.

## A silent client

A link stalls only when it has something to send, so a dead client with no open trade left no trace. Connections do have heartbeats, but an idle link is
never dialled. `GET neighbours` therefore dials, as a scrape does, and the page waits four rounds before it names anyone.
A client whose replicas are connected but have no leader still shows only when its link stalls.

## Double clicks

Hold already named its revision. That did not help, since the answer came between the two clicks, and the second was an honest Release of the new revision.
The page now drops the second click of a pair on every control. Keys have no click count, so Hold also rests for 0.7 s.

## Find

It asked each client within the desk's sub-tree in turn, but a wider client, such as the operator, can instruct on a desk's accounts too.
A desk may not list those clients, so the replica now says which of them sent an instruction that the desk may see.
