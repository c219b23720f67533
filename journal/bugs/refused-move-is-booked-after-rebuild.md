# A move that had been refused was booked after a rebuild

## Found by

A tester of the operator's tools, on real processes.

## How it showed

A move was refused for want of shares, and later made under a new reference. The desk sent both again, and both were booked.

## Cause

The refusal was lost, and the runbook said to send everything again.

## Fix

The ledger cannot work out the first answer. "Refused, then the purchase settles" and "the purchase settles, then booked" leave the same backup, the same testimony and the same requests. So such a move [waits for an operator](../quarantine.md#moves), who asks its desk. A move that is short waits too, so no late copy acts after a refusal.

The tester's script demands the right balance with no operator, and so cannot pass in both histories. Its replacement sends the same requests, demands that nothing is booked meanwhile, has the operator decide, and demands the same balance.

**Open in 0.5.0:** a refused move is booked if it is sent again ahead of the request that had taken its funds, or only after `clear-alarms`. Both depart from the runbook.
When the first comes, the ledger has seen just what it would if that move had been the only one, and booked. The second looks like any new move, and has no fix.

**An attempt at the first** is in `experiments/moves`. Every move waits, and `clear-alarms` books those that are funded in any order. With it the expected failure passes. It is not shipped, for these reasons:

- Of 287 tests of losses and approvals, two failed, since they demand that an amply funded move is booked at once. By its code, so would the outside check of balances after a rebuild. No desk is told when its move is booked.
- A desk could send only 50,000 moves again before an operator made room.
- Every confirmed move would lapse for good if the quarantine lasted a day.

The last two would lose or stop right work when the runbook is followed, to guard against a departure from it. Each could be mended, but that was not done.

## How it ended

Since 0.6.0 [no request from before a loss is judged again](../epochs.md), and the fix above is gone. An old move gets `books_lost` in any order, and its desk enters it anew if it still wants it.

## Test

`EpochTest.aRefusedMoveIsNotBookedInAnyOrder` and `norOneWhoseAccountIsOpenedAheadOfIt`.
