# A second loss hides the first one's span

## Found by

Reading. On real processes, `next-step` named only the later of two spans. The ledger had been resumed between those losses, so the case itself was not run.

## How it shows

A ledger accepts a loss. Before its operator has entered again what was forbidden in that span, it accepts another, from books that are later than the first loss.
It stays drained, and its cards stay held. But `next-step` names only the second span, and says to enter again the restrictions "of that span". An operator who kept no note of the first can resume without its suspensions.

## Cause

The books keep only the latest `Loss`, and `Loss.next` replaces its span.

## Fix

None yet. The earlier start could be kept until the alarms are cleared. There is no test.
