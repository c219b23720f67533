# Old books refund a transfer that they had settled

## Found by

A tester's script, `witness3/unproved-books-refund`, once [outcomes waited for a witness](../outcomes-wait.md). 0.6.0 has it too.

## How it showed

A ledger decided a transfer between two children, and one of them heard. Its machines then went back, uncovered or with their keeper, and started while its parents were out of reach. The receiver was `settled` and the deliverer `expired`. The ledger halted only once a parent was back. It showed at an institution and at the depository.

## Cause

After a second of a silent referee, `StartProof.isStarted` lets books that have read no bookmark run their timers, so that claims are passed on. `Unwitnessed` holds back no refund. `witness.pml` assumes that a start reads the bookmark.

## Why it is open

No fix has been tried. Until it has read a bookmark, such a ledger should pass on claims and its parent's outcomes, but decide nothing itself. The model needs that start first. Unproved books may as well settle what the lost ones had refunded.

## Test

`WitnessTest.oldBooksThatReachNoParentRefundNothingThatAChildHasBooked` is expected to fail.
