# A colleague or a second file books an opening position again

## Found by

A tester's scripts, `messages/colleague-loads-positions-again` and `outside/second-file-books-position-again`, at 57aff34f9.

## How it showed

1,000 shares became 2,000 when a second operator ran the same command, or when a second file had a `reference` column.

## Cause

Only the position's reference kept it from being booked again, and a reference belongs to one client.

## Fix

The ledger keeps a note of each opening position by account and asset. See [one reader of set-up files](../set-up-files.md).

Positions that 0.6.0 booked have no note. A tester's script, `messages3/position-of-060-is-issued-again`, had a colleague load one again once its account was empty. The same file gives everybody the same reference, so the ledger now looks for that reference at every client. It does so only for an account that has been used.

One that 0.6.0 booked under another reference is still booked again. It was a plain move then, and nothing tells it from any other.

## Cost

One look-up for each client, for each opening position of an account that has been used.

## Test

`OpeningPositionsTest` and `OpeningsTest`. The last test there shows what is still open, and is expected to fail.
