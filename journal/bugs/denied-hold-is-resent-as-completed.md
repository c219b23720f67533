# A denied hold is called completed when it is sent again

## Found by

A tester's script, `messages/denied-hold-is-resent-as-completed`, at 57aff34f9.

## How it showed

Under four eyes a copy of a denied hold got `Cmpltd`, and the block settled once it was approved.

## Cause

A copy was answered by `held`, which is also true during a wait for approval.

## Fix

That wait no longer counts as the hold that was asked for.

## Test

`IsoCopiesTest.aWaitForApprovalIsNoHoldThatACopyCouldClaim`.
