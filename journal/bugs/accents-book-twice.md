# A reference with its accents composed otherwise was booked twice

## Found by

The journal, which owned to it.

## How it showed

`Zürich` with one character for `ü`, and with `u` and a loose accent as some systems save it, look the same and were two instructions.

## Cause

References are compared exactly.

## Fix

A new reference is a `reference_conflict` if [any other spelling](respelt-row-booked-twice.md) of it is in use. Taking it for a repeat would answer 200 under a reference that no cancel could find, and folding it would change what a client reads back. The ledger now uses the JDK's tables for this, which Unicode keeps stable for every character that it has assigned.

## Test

`DeskTest.aReferenceWithItsAccentsComposedTheOtherWayBooksNothingTwice`.

## Cost

One more probe of each index for a new reference.
