# A dry run accepted one allegement twice

## Found by

A tester of files and messages.

## How it showed

The real run refused the second row.

## Cause

Rows are rehearsed alone, and only tickets were compared between them.

## Fix

Allegements are too.

## Test

`ByNameTest.aDryRunRefusesTheSecondAcceptanceOfOneAllegement`.
