# An old approval approved a card that was asked for again

## Found by

A tester, by reading the code.

## How it showed

A card was approved, replaced, and asked for again. A late copy of the first approval approved it.

## Cause

A proposal's id was a digest of the request alone.

## Fix

A card or a rule gets a new id each time that it starts to wait.

## Test

`FourEyesTest.aLateCopyOfAnApprovalDoesNotApproveACardThatIsAskedForAgain`.
