# A parent's wrong backup froze a sound child for good

## Found by

The tester of restores.

## How it showed

An institution was restored from a test network's backup of 0.2.0, which names no owner. At its next election the real fund saw that the parent was ahead, and froze. The right backup did not bring it back.

## Cause

A gap from any parent was final, even from one whose own books nobody had confirmed.

## Fix

A gap from a parent that is no witness now makes it unheard: the child serves no client, and goes on asking. It also confirms no backup of that parent, since the gap may be real. A witness's answer then frees or freezes it.

## Test

`NewMachinesTest.aParentWithAnotherNetworksBackupHoldsItsChildOnlyUntilItHasTheRightOne`.

## Cost

After such a slip, an institution or a root needs `excuse` for each child that saw the gap. `restore` still cannot tell whose a backup of 0.1.0 or 0.2.0 is.
