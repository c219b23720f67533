# A second loss hides the first one's span

## Found by

Reading. On real processes, `next-step` named only the later of two spans. The ledger had been resumed between those losses, so the case itself was not run.

## How it shows

A ledger accepts a loss. Before its operator has entered again what was forbidden in that span, it accepts another, from books that are later than the first loss.
It stays drained, and its cards stay held. But `next-step` names only the second span, and says to enter again the restrictions "of that span". An operator who kept no note of the first can resume without its suspensions.

## Cause

The books keep only the latest `Loss`, and `Loss.next` replaces its span.

## Fix

The books already kept every lost span, for statements. `Loss` in the API now lists the earlier ones, and `next-step` and `lost` name them all. To widen the latest span would have hidden from `lost` which rows an earlier loss had ended. To forget a span when the alarms are cleared would have failed an operator who clears them before resuming. `LostDeskTest` has the case.
