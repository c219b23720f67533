# Declared totals

## The problem

0.3.0 told a damaged file from a whole one by how it looked. Three expected failures showed the limit: a cut last cell, a split number that looked like an id,
and an ISO message with an unusual name. In each, a whole file could have the very same bytes. Every further guess had mended one side and broken the other.
Meanwhile a file's own `NbOfTxs`, `Record count` and encoding were passed over.

## Totals

| Option | Verdict |
|---|---|
| A digest of the file | Sees everything, but no spreadsheet makes one, and it is mostly computed from the copy that is already cut |
| A trailer of our own design | No existing export has it, and a cut removes it |
| A count and sums, in the file or beside it | Chosen. Back offices already produce them, and they come from the source's records |

Amounts are added across currencies, as ISO 20022's `CtrlSum` does. `Tally` keeps running sums, so each batch of an XML file is checked by one subtraction.

The rule that a ledger requires totals is logged. In `node.json` it would have needed a restart, and one replica with another file would have let files past. An upload reads it from its replica's books,
and pays for a fresh read only if that replica has not caught up.

## The last cell

| Option | Verdict |
|---|---|
| Demand a final line break | Refuses whole files from every program that writes none |
| Ask the ledger whether a longer account exists | `--check` has no ledger, and the same file would pass one day and fail the next |
| Decide by column | Chosen. A side, an ISIN, a ticket or a flag has no valid start. An account, a reference and an empty optional cell do |

At first a cut amount or deadline was let through too, since the other side states those. That was wrong twice: a ticket's taker may take the deadline as given, and matching by name allows amounts to differ by more than their decimals.
Both are now refused. A deadline with no zone passes if its time is as long as the longest before it, or every export without zones that ends in one would fail.
[A cut in whole digits](bugs/cut-quantity-instructed.md) is left. `RandomCsvTest` cuts its files at every byte, and excuses only that.

## Run-on numbers

The shapes of other rows, ids of one length and a price within a tenth each spoke for a row. All three are gone. What is left is arithmetic.
The cost falls on an export whose quantity and amount come after its last date or code, and before an id that does not count up: a row such as `10,750,77123` is refused until a total is stated.

## What a wrapper may hold

| Option | Verdict |
|---|---|
| Know messages by their names (0.3.0) | A gap in the list loses a message in silence |
| Refuse all that is not a message | Refuses every real envelope |
| Pass over headers, signatures and single short values, and refuse the rest by name | Chosen. As with columns, a gap in the list costs an error and never a trade |

## Garbled references

UTF-8 that was read as Windows-1252 can be turned back, so the error quotes what was meant. The first rule, that the bytes are valid UTF-8, would have refused `CAFÉ–1`, whose two
characters happen to make one rare letter. Letters that a program has replaced by `?` cannot be told from a reference that has one, so a file may have no such reference. A JSON request may.
Asking the ledger for a reference that it could stand for would have been exact, but `--check` has no ledger, and `??-1` stands for too many.

## The rules for damaged files in full

A file is refused if it has lost its line breaks, or has an unclosed quote, a second header, a row with more cells than the header, or one of these:

| Damage | Refused when | To mend a whole file |
|---|---|---|
| A number runs on into the next cell, as an unquoted `2,500.00` does | Joining the cells gives another valid instruction, and no [total](../docs/integrate/files.md#totals) rules that out. If no row leaves cells out, a row also passes when its price adds up, or when a later column of ids counts up by one | Quote the numbers, or state a total |
| The last row is cut off | It has no line break, and lacks a cell that is read, or ends in a cell that could be the start of another value. For an account, that is another account on the ledger, which `--check` cannot know | End it with a line break |

The last cells that could be the start of another value are an account, a reference, an empty optional cell other than `ticket`, and a settlement date such as `2030-01-3` or one whose time has no offset.
In a row with no ticket, so are an amount that lacks its currency's decimals, and a deadline with no zone, unless its time is as long as those before it.
Only a total shows a cut between two rows, or in the whole digits of a number. Such a number matches nothing, so it cannot settle. A cell in quotes is always whole. A cut between a settlement date and its time is seen only if an earlier row has a time.
