# A counterparty on 0.5.0 stays matched after a loss

## How it showed

An upgraded ledger lost a match, and was rebuilt. Its counterparty still ran 0.5.0, and went on showing that instruction as matched.

## Cause

The rebuilt ledger [denies the match](../guarding-epochs.md). But 0.5.0 heeds a denial only once its own desk has asked to cancel.

## Why it stays

No note makes 0.5.0 end a match that its desk still wants. Its desk can cancel alone, and its upgrade ends the fault.

## Test

`.ci/check-lost-match` runs the real 0.5.0, as a seller and as a buyer. It expects both matches to stay, and fails if one ends by itself. It then demands that each can be cancelled alone, and that nothing has moved.
