# A desk can see or match another desk's allegement

## Found by

A developer, reading the code. It was in the manual before it had a page.

## How it showed

A desk instructed any trade at all under the common id of another desk's. Its `near_miss` then gave every term of that trade. Ids that count up are easily guessed, and two desks may use the same by chance.
A desk that instructs the very terms is matched, and the desk that made the trade is not.

## Cause

An allegement names the institution and no desk, since from outside an institution is one party.

## Fix

**Seeing is fixed.** Only a credential for the whole ledger is shown differences. The cost: a desk needs someone with such a credential to explain its own mismatch.
0.5.0 hid only an allegement that was plainly another trade. A desk that guessed the id, the side and the ISIN still saw the rest.

**Matching cannot be fixed while an instruction names no desk.** Take two runs in which the counterparty alleges a trade, and desk B then instructs it. In one B made the trade, and in the other A did. The ledger gets the same bytes in both, so it must match in both or in neither.

| Option | Why not |
|---|---|
| The counterparty names the desk | It would learn the split, and every program would have to change |
| The first desk to use an id owns it | The prober can be first, and then also keeps the right desk from its trade |

A desk with a ledger and a card of its own, as a fund has, shares no allegements.

## Test

`DeskByNameTest.theIdAloneShowsItNothing` and `norDoesTheIdWithTheSideAndTheIsin`. `itCannotTakeTheTradeByInstructingItsTerms` is expected to fail.
