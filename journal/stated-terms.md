# Every stated term is used or refused

Testers of `6aef3980` found four ways in which something that a user had stated was dropped, with no word.

## Terms of a sese.023

A cum-dividend purchase settled against an ex-dividend sale, and a repo against an outright sale. The reader passed over any element that left the same securities and cash moving at the same time. That test was too weak: two sides can agree on every figure, and still not on the trade.
The test is now also that the other side need not agree with it. Every element of sese.023.001.12 was gone through again.

| Option | Verdict |
|---|---|
| Match on them | Right in the end. It needs a field in the order, in the notes and in tickets |
| Fold them into the common id's digest | An id on one side only still matches, so it would not stop the bug |
| **Refuse them by name** | Chosen |

A desk that sent true repos to 0.5.0 could then go on only by calling them outright trades. So `--ignore-elements` takes these four elements, as `--ignore-columns` takes a column. It does not waive what a ledger cannot do, such as a pair-off.

Three cases were close, and stay allowed.

- `NOMC` asks for no market claim, and none is ever raised.
- The counterparty's safekeeping account is in nearly every real message. The other ledger chooses its own account, and must not show it.
- `PORT`, `OWNE` and the like give a reason for an outright transfer, and nothing is to come back.

`UNEX` asks that delivery wait for the money. It holds for a trade, and is now refused for a free delivery.

## The common id `NA`

The API took `NA` as an id, and a file took it for none. So a worksheet that was sent back unchanged dropped the id, and the sale settled against another trade.
The first plan was one list of such words for both. That moves the bug: the API would drop the id instead, and the same sale would settle against the same wrong purchase. To refuse the words would break programs that use them.
So the API stays exact, and the files that Tidewater writes guard such an id with an apostrophe. `CommonIds` has the one list, for reading and for writing.

## A trade's time

A time was cut at its `T`, so one execution in New York's time and in UTC had two trade dates. It now counts for its day in the calendar's zone. Midnight stays as written, because databases spell a plain date so. So does a time in no stated zone: read as UTC, a Tokyo afternoon would fall on the next day.

## The console's Amend

An amendment is a whole instruction, and the form sent all that it had opened with. So it put back a hold and a priority that a colleague had changed, and dropped the party, for which it showed no field.
The console now reads the instruction as it sends, and lays over it only the fields that changed. It sends a hold only if the user has ticked it, and a release names the revision that the user saw.
A priority that was changed between that read and the write, a few milliseconds apart, was still undone. So an amendment can now name the `priority_revision` that its sender saw, and the ledger keeps a later priority. To take a missing priority as "leave it" would have been simpler, but 0.5.0's manual says that an amendment sets the priority, and a look-up leaves out a priority of 0. The revision is no term: if a look-up gave it back, a program that copied the terms and changed the priority would be ignored.

## Names with a stroke

Unicode does not split the stroke off ø, ł or đ, so those names differed from their plain spelling. A second, looser look-up of cards would have changed nothing stored, but would have left tickets wrong. So the one key of a name changed. A ticket that 0.5.0 issued with such a name is refused until it is fetched again.

Books of 0.5.0 may hold two counterparties whose names now have one key, and the later one got the other's instructions. The upgrade could have refused such books, but what a release stored must open. So such a name is looked up with its strokes, for as long as both have a card (`StruckNamesTest`). No other name pays for that.
