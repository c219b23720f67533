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

## Forms, doubts and how the page is built

**New instruction** sends one side of a trade or a transfer. For a block, write `fund/a=60 fund/b=40` as the account. An amount may have commas only as the page prints them, `1,010.50`, and `1.000` is refused unless its currency has three decimals.
The form keeps its reference until the ledger accepts it, so sending again cannot trade twice. **Upload a file** takes [CSV or sese.023](../docs/integrate/files.md), and counts new rows, repeats, rows in doubt and refusals apart.

An allegement has **Accept**, and an unmatched instruction **Amend**. An operator exchanges [cards](../docs/integrate/matching.md#cards) under **Counterparties**.

A form is locked while it works. If no answer comes, or only one that says to try again, it names the reference or the file that may still take effect, until the ledger has answered for it. A corrected file ends the doubt of each reference that it has.
Another replica's form draws a new reference, so type that one in there. A revoked token signs you out only after you have closed the form's result.

A control that fails, is in doubt or loses to an attempt that is under way says so under its buttons, or at the top of the page if you have opened something else. The page follows it until its end is known. A trade that is decided has no controls.

## How it is built

The console is plain ES modules and CSS in the `server` module's resources, with no build step and no cookie. Its content security policy forbids other origins, inline scripts and
turning strings into markup. It is tested only in headless Chromium. Those tests are skipped without `chromium` and `chromedriver`, unless `-Dbrowser.required` is given.
