# Each change confirms all earlier parts again

## Found by

Testers' scripts, `mixed/parts-are-confirmed-again` and `outside/part-is-confirmed-again`, at 57aff34f9.

## How it showed

`changes?iso=true` had confirmations for 4,000 shares of a trade of 1,000.

## Cause

A change was written as an outcome is, with every part so far.

## Fix

A feed counts the parts that it has told of each trade, and a change confirms only the rest. A part's time would not do for that, since two entries can have the same millisecond. A feed that starts in the middle of a trade confirms the earlier parts with its first change.

## Cost

A new section of the snapshot, and a byte in such a change.

## Test

`FeedsTest.eachChangeSaysHowManyOfItsPartsWereToldBefore` and `PartsLinkTest`.
