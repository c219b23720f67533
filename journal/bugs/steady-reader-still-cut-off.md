# A slow reader of one long page was cut off

## Found by

A check of clients and connectors. No release had it.

## How it showed

The only client of a ledger with a heap of 177 MiB read a page of 9.8 MB at 25 KB a second, and was hung up on.

## Cause

Buffers hide a slow reader's progress, so [we closed](steady-reader-cut-off.md) only replies that filled their room. This one filled it alone, though nobody else wanted any.

## Fix

It is closed only once a request has been refused for that room.

## Test

`HttpLimitsTest.aReplyThatFillsTheRoomIsLeftAloneUntilARequestIsRefused`.
