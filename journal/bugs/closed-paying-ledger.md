# A paying ledger could be closed while an action named it

## Found by

Moving a paying ledger with `leave`, on real processes at `42a6e637b`.

## How it showed

The depository closed it between an action's record time and its payment, so the holders waited for cash. It also accepted a new action that named the closed ledger, whose name cannot be changed afterwards.

## Cause

Closing asked only whether the child was owed proceeds, and announcing only whether the name was a child's.

## Fix

Both are refused. The depository still cannot tell when the holders have sold their vouchers, since those of an action that was paid by hand are never sold. `resume --child` mends a closing that came too soon.

## Test

`CloseChildTest.aPayingLedgerIsNotClosedWhileAnActionNamesIt` and `aClosedChildCannotBeNamedAsThePayingLedger`.
