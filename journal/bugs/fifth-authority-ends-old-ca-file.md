# The fifth change of authority ended clients' first CA file

## Found by

A check of privacy and access.

## How it showed

A client with the first file, which had ten years left, failed every handshake. No command warned.

## Cause

Only four endorsements were kept.

## Fix

Nine are kept, which is all that a Java client takes, and covers a change each year of an authority's life. `new-authority` refuses to end a file that has not expired, unless it is told to.

## Test

`KeyringTest.theFirstFileOutlastsNineChangesAndATenthIsFlagged`.
