# `instructAfresh` conflicted with its own lost try

## Found by

A check of clients and the console.

## How it showed

One reply was lost. The call failed with `reference_conflict`, though its sale was open, and its caller got no ticket.

## Cause

Each try has another deadline. Only the commands recovered from that, outside the client. It came with [the fix to reruns](rerun-conflicts-with-itself.md), and was never released.

## Fix

On a conflict the client sends each unanswered try again as it was. The one that took effect gets its receipt.

## Test

`RefusedMeansNotDoneTest.anInstructionThatIsBuiltAfreshDoesNotConflictWithItsOwnLostTry`.
