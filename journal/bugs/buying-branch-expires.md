# An overloaded buyers' branch takes trades that then expire

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

Offered twice what the buyer's bank can carry, about 17,000 trades that were never put off did not settle.

## Cause

Only sales are paced, by the lag that the seller's side sees. A queue on the buyer's side is not on that path.

## Fix

None yet.

## Test

`OverloadTest.whatASlowBankCannotCarryIsRefusedAndNotLeftToExpire`. It is expected to fail.
