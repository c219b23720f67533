# The console called a file's live rows not taken

## Found by

A check of clients.

## How it showed

The browser's connection was reset during an upload, and its replica was cut off. The page said "3 not taken yet" and showed no doubt, while all three rows were open.

## Cause

Chromium [sends a POST again by itself](console-disowns-own-instruction.md). The console took a 503 for a doubt, but a file gets 200, with `unavailable` on each row.

## Fix

One list of codes now decides what is in doubt, for a request and for a row of a file that was sent. A check is never in doubt.

## Test

`ConsoleDoubtTest.norAreAFilesRowsCalledNotTaken`.

## Cost

Rows that met an outage or overload in their only copy are also called in doubt, since the page cannot tell. The advice is the same: send the file again.
