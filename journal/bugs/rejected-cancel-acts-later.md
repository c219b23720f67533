# A rejected sese.020 cancels later

## Found by

Testers' scripts, `mixed/rejected-cancel-acts-later` and `messages/rejected-cancel-acts-later`, at 57aff34f9.

## How it showed

A cancel was rejected for its quantity. The instruction was amended, or its pool completed, and a held-up copy then cancelled it.

## Cause

The replica rejected it, and the ledger kept nothing of that.

## Fix

The ledger keeps the digest of a rejected cancel until a new try. A copy of one that has since been taken gets the instruction's state.

## Cost

A rejected cancel takes a log entry. To send the same bytes again needs `after_refusal`.

## Test

`IsoCopiesTest` and `EveryWriteTest`.
