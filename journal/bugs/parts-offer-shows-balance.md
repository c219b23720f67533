# An offer of parts showed a buyer's balance to the cent

## Found by

A tester's script, `secrets/parts-offer-shows-balance`.

## How it showed

A seller told an account with 100,000.00 from one with 99,999.99, though neither could pay for a part.

## Cause

A buyer offered parts only if its balance and expected cash covered the whole.

## Fix

A buyer always offers, and the test applies to starting the first part. There it takes the most that the account could hold and still pay for the same parts. Testing the exact balance would have moved the same leak to accounts that can pay for a part. Rounding down would have stopped purchases that can finish.

## Test

`PartialSettlementTest.nothingThatABuyerSendsShowsMoreThanHowManyPartsItCanPay`.

## Cost

A buyer that expects some cash may start although it will lack less than one part. A hopeless purchase that is later funded in full goes in parts. Whether a part starts still depends on what the account expects.
