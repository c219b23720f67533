# A reply too long for the client's heap ended its call late, and wrongly

## Found by

Our own reading, once the Java client [held replies of up to 1 GiB](largest-answer-not-held.md).

## How it showed

A program with a heap of 40 MiB made a write whose reply had 8 MiB. The call ended only at its timeout, as `unavailable`, which says that nothing changed. With 100 MiB it fetched the reply again and again until then.

## Cause

An `OutOfMemoryError` while a whole reply was read escaped from its call, which was no longer on its connection. One while it was gathered looked like a lost connection.

## Fix

The call lets go of the reply and fails at once, with a message that names the heap: `request_too_large` for a read, and `unknown_outcome` for a write.

## Test

`ClientPatienceTest.aReplyTooLongForTheHeapEndsItsWriteAtOnceAndInDoubt`.
