# The console doubted a file for ever

## How it showed

After an outage, a file with one bad row said "1 in doubt. Send the file again", even once it was corrected.

## Cause

The refusal of a resent row was never final, and only a file with the very same bytes could end a doubt.

## Fix

The ledger now makes a refusal hold for earlier copies. `FileDoubts` keeps a doubt by reference, so any file can end it, and names those that are left.
A file that got no answer has no known references. The page keeps its bytes, and learns them by a dry run when another file has been answered.

## Test

`ConsoleDoubtTest.aCorrectedFileEndsTheDoubtOfTheRowsThatItAnswersFor`, and the two after it.
