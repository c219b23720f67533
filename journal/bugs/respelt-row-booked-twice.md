# A row with its accents spelt a third way was booked twice

## Found by

A check of the fixes to links, copies and the console. 0.2.0 has it too.

## How it showed

`Việt` as a Vietnamese keyboard writes it is in neither of Unicode's normal forms. Saved again in the composed form, its row opened a second instruction. A dry run also accepted two spellings in one file.

## Cause

A new reference was looked for under its one other normal form, but a text has many spellings.

## Fix

The indexes of open and finished instructions are keyed by the composed form, so one probe finds every spelling. They are rebuilt at each start, so nothing stored changes. A file that spells one reference in two ways is refused by row.

## Test

`SpelledReferenceTest`, and `RefusedMeansNotDoneTest.aCheckRefusesTwoSpellingsOfOneReference`.
