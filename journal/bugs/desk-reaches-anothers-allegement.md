# A desk can see or match another desk's allegement

## Found by

A developer, reading the code. It was in the manual before it had a page.

## How it showed

A desk instructed any trade at all under the common id of another desk's. Its `near_miss` then gave every term of that trade. Ids that count up are easily guessed, and two desks may use the same by chance.
A desk that instructs the very terms is matched, and the desk that made the trade is not.

## Cause

An allegement names the institution and no desk, since from outside an institution is one party.

## Fix

**In part.** A desk is no longer shown an allegement that is plainly another trade, by the rule that the matcher has: its side or its ISIN differs, and so does another term. The id alone shows nothing.
The cost: a desk that has both its ISIN and another term wrong sees no differences. A credential for the whole ledger still does.

**The rest cannot be fixed while an instruction names no desk.** Take two runs in which the counterparty alleges a trade, and desk B then instructs it. In one B made the trade, and in the other A did. The ledger gets the same bytes in both, so it must show and match in both or in neither.

| Option | Why not |
|---|---|
| The counterparty names the desk | It would learn the split, and every program would have to change |
| The first desk to use an id owns it | The prober can be first, and then also keeps the right desk from its trade |
| A desk sees no differences | It could not mend its own mismatch, and could still match |

Common ids that cannot be guessed stop the seeing. A desk with a ledger and a card of its own, as a fund has, shares no allegements.

## Test

`DeskByNameTest.theIdAloneShowsItNothing`. `norDoesTheIdWithTheSideAndTheIsin` and `itCannotTakeTheTradeByInstructingItsTerms` are expected to fail.
