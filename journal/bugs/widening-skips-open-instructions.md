# An instruction that was open before a widening expired late

## Found by

A check of the fixes to confirmation, deadlines and restores. No release had the widening.

## How it showed

A ledger restarted with its clocks 8 s slow, and widened 37 s before a short sale's deadline. The sale was told `expired` 1.3 s after that deadline.

## Cause

No timer was set again, so it slept until the old expiry.

## Fix

A widening that grows brings each open instruction's timer forward.

## Test

`HeadroomTest.oneThatWasOpenBeforeExpiresSoonerToo`.

## Cost

That entry looks at every open instruction. We did not time it.
