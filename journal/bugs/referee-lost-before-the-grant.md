# A restarted ledger stands still if its referee is lost before the grant

## Found by

`scenario lost-secrets` at `43beace17`, once. It failed at trial 23 of 39, while setting that trial up.

## How it showed

The whole depository had restarted with the cash root cut off. Their link came back, and was cut again about 0.3 s later. The depository had logged `Compared` and no `Granted`.
It then logged no entry and no alarm for 60 s, and locks below it went overdue. No secret was lost, and no outcome was wrong.

## Cause

It is not proved. `StartProof.isStarted` lets a ledger pass on claims only while its referee is unheard, so it is false between hearing the referee and the grant. 0.6.0 has the same condition, and was not run.

## Fix

None yet.

## Test

Only that scenario, which CI does not run.
