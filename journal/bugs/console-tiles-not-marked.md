# Two tiles showed figures that were not fresh, unmarked

## Found by

A check of the console, in headless Chromium.

## How it showed

With the custodian paused, the list was marked, and Exceptions and On course were not.

## Cause

They are drawn from the list's counts, without its mark.

## Fix

They bear the same mark.

## Test

`ConsoleViewsTest`, where it looks at a ledger that is cut off.
