# Sending a large pool again stops other writes

## Found by

A tester's script, `messages/resent-pool-stops-writes`, at 57aff34f9.

## How it showed

A second upload of 1,000 pooled messages held the loop for up to 13 s.

## Cause

Each copy decoded the block and its whole list of messages.

## Fix

A run of copies within one entry decodes each block once. The script's slowest other write took 0.6 s, against 0.5 s during the first upload.

## Test

`PoolsTest.theCopiesInOneEntryDecodeTheirBlockOnce`.
