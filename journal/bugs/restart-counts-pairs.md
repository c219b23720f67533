# A rebuild or a rotation shows how many pairs share a trunk

Found by the author of [trunks](../one-trunk.md), and by their tester.

## How it showed

In a test, a custodian passes more notes after a counterparty's rebuild if more of its client's funds had talked to it. No trade is tied to a fund.

## Cause

Each circuit calls by itself after a loss, and greets by itself after a rotation. A rebuilt ledger calls for every card, used or not.

## Fix

Open. The plan was to call once for each trunk, and to greet with the next real parcel. That makes the leak worse.

| Option | Verdict |
|---|---|
| A pair is told that its trunk has restarted, and calls only with its first body | Built, in `experiments/circuits`. It passes the test below. But that first body then costs two notes where later ones cost one. Four bodies of one ledger cost 3, 1, 1 and 1 notes, and those of four ledgers 3, 2, 2 and 2. So the custodian still counts the pairs, and also sees which trade begins each |
| After a rotation, no greeting until the next real parcel | Argued. The two sides' guesses differ until then, so each pair's first trade is slow, which shows it in the same way |
| Pad the calls to a round number | Argued. It only blurs the count, and the answers show it again |
| A session follows from the trunk's own epoch, so that no pair calls | Not built, and the only one that hides the count. Each institution must tell its funds that epoch in a new message, and a fund must refuse an old one, or its parent could replay its notes. A fund that is rebuilt alone, and a rotation, would still show |

So pairs go on calling at once, when no trade is tied to the calls.

## Test

`TrunkTest.aCounterpartysRebuildDoesNotShowHowManyFundsTalkToIt` is expected to fail. `theFirstBodiesAfterARebuildDoNotShowWhoseTheyAre` passes, and fails with the first option.
