# A corrected instruction was refused when it was sent again after a rebuild

## Found by

A tester of the operator's tools, on real processes.

## How it showed

A sale was refused for a mistyped account, corrected under its reference with `after_refusal`, and matched. After a rebuild the desk sent both again, unchanged. The correction got `reference_conflict`, and the buyer stayed matched with nothing.

## Cause

A try is new if it bears a number at least as high as its reference's latest refusal. The repeated refusal was numbered past the loss, and the correction bore a number from the lost books.

## Fix

In quarantine, a number from before the loss is compared with the least that the refusal can have had in the lost books: one more than the refused try bore. That is kept beside the refusal (`Subject.sentAgain`).
To let in every old number would have let a copy act after its own try had been refused again.

One case is left. If a backup is taken between the two, while they are being sent again, and is itself restored, the correction needs a fresh `after_refusal`.

## How it ended

Since 0.6.0 [no request from before a loss is judged again](../epochs.md), and the fix above is gone. A claim heeds no refusal of its reference.

## Test

`ClaimTest.aCorrectionTakesItsLegsThoughItsReferenceWasFirstRefused`.
