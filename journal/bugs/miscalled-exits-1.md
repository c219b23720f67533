# Wrong calls exited 1

## Found by

A check of a desk's day.

## How it showed

`--side sel`, `--timeout 0`, `--levels 9` and the like exited as if a later try might work.

## Cause

Values were checked deep inside the command or by the ledger, and every exception became 1.

## Fix

`invalid_value` or `missing_field` on a field is a misuse, wherever it is found, and values that the command reads itself are refused in that way too.

## Test

`ExitCodesTest.aWrongCallExitsWithTwo`.
