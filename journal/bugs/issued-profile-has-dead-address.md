# An issued profile named an address that was dead

## Found by

One failure of `ClientCommandsTest.aFailedIssueDoesNotDeleteTheTokenOfAnotherThatOvertookIt`.

## How it showed

After a `credential issue` failed at a dead address, a second succeeded, and its profile had the dead address.

## Cause

The first keeps its `.pending` profile if it ends in doubt, as it does when its timeout falls while it is connecting. The second took that file whole.

## Fix

The second takes only its token.

## Test

`ClientCommandsTest.anIssueThatIsTriedAgainKeepsItsTokenAndNotItsAddresses`.
