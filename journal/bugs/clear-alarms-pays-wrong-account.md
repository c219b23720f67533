# After a loss, an alarm decided whether a payout was held

## Found by

Testers' scripts, `runbooks/record-time-in-rebuild-pays-wrong-account` and `operators2/clear-alarms-pays-wrong-account`.

## How it showed

A ledger had lost a move of shares, and paid the account that the move had emptied. In one case the record time passed during the rebuild. In the other it came after `clear-alarms`, while the move still waited for approval.

## Cause

A record time after the lost span was doubted only if the alarm `rebuilt` or `restored` stood when it was heard.

## Fix

[A payout needs proof](../proof-of-positions.md). The loss alone decides, and nothing can ask whether an alarm stands.

## Cost

For 31 days after a loss, each payout needs a `confirm`. So may [later ones](lost-move-is-forgotten-after-a-month.md).

## Test

`DividendProofTest.aRecordTimeThatPassesDuringARebuildHoldsThePayout`, and the four after it.
