# The Java client could not hold the answer to the largest file

## Found by

A check of files, by reading.

## How it showed

A file may have 200,000 rows, and a sese.024 takes about 1,100 bytes for a plain row, so rows a quarter longer pass 256 MiB. The client dropped such an answer, though every row had been taken.

## Cause

The client's bound on a reply was set apart from the server's on a file.

## Fix

The bound is 1 GiB, which is 5 KiB for each row.

## Test

`ReplyBufferTest`.
