# An instruction from before its ISIN was given decimals never settles

## How it showed

On a network with no list, a sale of 100 was taken in an ISIN that was not yet in issue. The depository then listed that ISIN with two decimals. The purchase of 100 stayed unmatched, with no difference shown, and the sale's own bytes got `reference_conflict`.

## Cause

An ISIN's decimals are [part of its packed number](../business-days.md#decimals), so the sale is in another asset, which nobody holds. No money can move wrongly.

## Fix

None yet. `amend` with the same quantity mends an unmatched one. Cancel any other, and instruct it anew. It cannot happen after the first listing, since an unlisted ISIN is then refused.

| Option | Why not |
|---|---|
| Rescale open instructions when the listing comes | Their offers, tickets and EXPECTs are at other ledgers, which hear at other times |
| Refuse every ISIN until it is listed | Programs for 0.3.0 list nothing |
| Expire them when the listing comes | It would at least tell the desk, and is not built |

## Test

`GazetteTest.anInstructionFromBeforeItsIsinWasGivenDecimalsIsMatched` is expected to fail.
