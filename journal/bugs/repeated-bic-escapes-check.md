# Another firm's BIC passed if a column of names repeated it

## Found by

A tester of these fixes, on real processes, before they were released.

## How it showed

A payment that named birch and that BIC paid birch. Also, `Barclays` under `Cpty` still refused its file, and a full name before the BIC hid the card.

## Cause

The [exception for names](firm-name-taken-for-another-bic.md) went by the text, and not by the cell. The first column was always the one that was read.

## Fix

A text is excused only if no other column has it, or if its case is mixed. A row by name goes by the name that is on a card.

## Test

`FilesByNameTest.aFirmsNameIsToldFromItsBic`.
The scripts `firm-name-under-cpty-refused` and `name-column-first-hides-bic` show the other two.
