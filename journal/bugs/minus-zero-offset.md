# The offset -00:00 was refused

## Found by

A check of clients, by hand.

## How it showed

A deadline of `2030-01-31T17:00:00-00:00` was refused as having no offset, although RFC 3339 allows it.

## Cause

The library that parses times refuses that spelling of UTC.

## Fix

It is read as UTC, in a deadline, a settlement date and a statement's period.

## Test

`TimesTest.readsOtherSpellingsOfOneInstant`.

## Cost

None.
