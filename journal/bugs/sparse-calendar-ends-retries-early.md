# A sparse calendar ended retries early

## Found by

A tester who tried the faults of other software.

## How it showed

With two open days a week, a matched trade had 51 business days, not 60.

## Cause

Every instruction ended 180 days after its date, which is when its offer lapses.

## Fix

A matched one needs no offer, and has its 60 days. An unmatched one keeps the bound, which is part of the notes. It matters only if fewer than 20 days are open in half a year. A request for a second person's approval also still lapses then.

## Test

`BusinessDaysTest.aMatchedOneHasSixtyBusinessDaysHoweverFewAreOpen`.
