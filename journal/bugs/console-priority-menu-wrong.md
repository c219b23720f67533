# The priority menu showed a priority that the ledger did not have

## Found by

A check of the console, in headless Chromium.

## How it showed

It stayed at 5 after another client had set 0 again.

## Cause

`redraw` compares attributes, and a choice in a menu is none.

## Fix

The menu is set at each draw, unless a change is on its way.

## Test

`ConsoleDoubtTest.thePriorityMenuShowsWhatTheLedgerHas`.
