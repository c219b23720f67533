# `send` reports a hold as rejected because of its own retry

## Found by

A tester's script, `clients2/send-is-rejected-for-its-own-retry`, at 57aff34f9.

## How it showed

A file held a sale, released it and met an overload. The command sent it again, and the hold was `Rjctd`, though it had been carried out.

## Cause

A copy was answered by the instruction's present state.

## Fix

When a sese.030 is carried out in a file that goes on to reverse it, a second log entry notes that, and a copy gets `Cmpltd`. If a failover loses that entry, the copy is answered as before.

## Test

`IsoCopiesTest.aFileThatHoldsAndReleasesGetsTheSameAnswersWhenItIsSentAgain`.
