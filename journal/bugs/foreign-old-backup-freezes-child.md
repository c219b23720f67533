# A parent's wrong backup froze a sound child for good

## Found by

A check of restores.

## How it showed

An institution was restored from a test network's backup of 0.2.0, which names no owner. At its next election the real fund saw that the parent was ahead, and froze. The right backup did not bring it back.

## Cause

A gap from any parent was final, even from one whose own books nobody had confirmed.

## Fix

A gap from a parent that is no witness no longer freezes a child, which goes on asking. A child that has stayed up knows that it has not gone back, and only refuses to confirm that backup.
For one that has restarted whole the gap may be real, so it serves no client and confirms no backup of that parent. A witness's answer then frees or freezes it.

## Test

`NewMachinesTest.aParentWithAnotherNetworksBackupHoldsARestartedChildOnlyUntilItHasTheRightOne` and `andAChildThatHasStayedUpConfirmsTheRightOneByItself`.

## Cost

After such a slip, an institution or a root needs `excuse` for each child that restarted whole and saw the gap. `restore` still cannot tell whose a backup of 0.1.0 or 0.2.0 is.
