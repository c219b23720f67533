# After half a year, one person could release what nobody had approved

Found by a tester of rebuilds.

## How it showed

With two business days a week, a matched sale and a rejected payment were still open after 189 days. Their maker released both alone, and they settled.

## Cause

The request for approval lapsed 181 days after the settlement date. A matched instruction has 60 business days, however long those take.

## Fix

A request lasts as long as its instruction is open.

## Test

`BusinessDaysTest.aFailNeedsItsApprovalHoweverLongItLasts`.
