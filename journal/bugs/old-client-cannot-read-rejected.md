# A rejected trade broke 0.4.0's Java client

## Found by

A tester of the clients, on real processes, before it was released.

## How it showed

Every listing of open instructions failed.

## Cause

The new cause `rejected` is not in that client's enum.

## Fix

The cause is `approval` again, and a new field says `rejected`.

## Test

`ConsoleOversightTest` reads the field. No test in CI runs the old client against it.
