# After a loss, always come back closed

## The problem

Restored books tried to tell whether they had lost a restriction, by [a fingerprint](lost-controls.md) in marks and bookmarks. They counted their funds in the same way, by a number at their parents.
Each such record can go back with the books, and then [a restriction](bugs/restore-of-all-loses-restriction.md) or [a fund](bugs/forgotten-fund.md) was forgotten in silence. Both had tests that were expected to fail.
The fingerprint also left things out: [the keeping time](bugs/restore-undoes-keeping-time.md), and a card's aliases.

We had argued that no fix exists, since what survives looks as if nothing had been lost. That proves only that the ledger cannot tell. It can stay closed, and ask.

## What it does

The leader logs `Closed` with every restore and every rebuild.

| What may be lost | Until the operator speaks | The operator's word |
|---|---|---|
| A suspension, a drain, four eyes, totals | The ledger is drained | `resume` |
| A revoked card, a removed alias | `resume` is refused, if the books have any card | `resume --confirm-cards` |
| A longer keeping time | No posting is dropped | `resume --postings-days N`, or `limits` |
| A fund | An institution neither serves nor is rebuilt | `--funds N`, with `--accept-local-loss` |

That is one command more than before, where the fingerprints had agreed. `Controls` and `Mark` are gone. Greetings and bookmarks keep eight zero bytes in the fingerprint's place, so that a group can switch from 0.5.0 and parents' bookmarks stay readable.

## Options

Only the chosen ones were built, apart from the first.

| Option | Verdict |
|---|---|
| Drain only if the parent holds no bookmark | It passed the restriction's test. But it keeps the fingerprint, and all that the fingerprint leaves out |
| Hold cards apart from the drain, so that trades by ticket can resume first | A second closed state in every path that takes a name, and a second command. A drained ledger takes no instruction, so the drain holds the cards already |
| Refuse `resume` without a keeping time | A cash root's `resume` is the most urgent command that there is. Keeping too much is safe, so it need not wait |
| Take the number of funds in `resume` | Too late. A drained ledger answers reads, and they would show what it had paid to the fund |
| Let `--funds` be 0 if it is left out | It fails open for an institution whose first fund came after the backup, which is the bug |
| Ask for the number only if no parent has a count | A parent may answer from old books, and be found out afterwards. That is guessing again |
| Delete the count in tags and bookmarks | It still catches an operator whose own number is old. It stays |
| Have the books close themselves on `Restored` and `Begin` | It is the same in effect. The leader logs it because a loss that 0.4.0 accepted shows only in a bookmark, which the books never see |

A number is asked for, and not a yes, because a yes would be given unread. One below what the books already know is refused, since a count that leaves one fund out may leave out another.
An institution with no keeper admits no fund, so it waits for no number.

## Wrong guesses

- `Closed` was first logged when the operator asked for a rebuild. A rebuild begins only once the group has an agreed time, so a `resume` could have come between the two. It is now logged right before `Begin`.
- `confirmsCards` was first a new field in the stored command. A request that waits for four eyes is stored in that layout, so the new word has its own tag.

## A drained cash root ends no trade

A lock that is turned away is tried again until the deadline, so a trade waits out the drain (`LostControlsTest.aTradeThatFindsTheCashRootDrainedSettlesOnceItIsResumed`). One whose deadline passes meanwhile is refunded on both sides, as in any outage.

## The simulator

It used to demand that no ledger is drained where nothing was ever forbidden. It now demands that every ledger which is being confirmed or rebuilt is closed, and still that none is drained which has lost nothing.
