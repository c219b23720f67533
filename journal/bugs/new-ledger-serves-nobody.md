# A new ledger served nobody until its parents ran

## Found by

Running the bugs' scripts again after the fixes. No release had it.

## How it showed

Four scripts could no longer set their case up. Each starts one new ledger alone, and opens accounts in it, as 0.2.0 allowed.

## Cause

The fix for [old books](old-books-before-first-message.md) made every start wait for the parents, since empty disks look new.

## Fix

A process notes in `known/`, apart from its data, that it has run. Empty books need no parent's word if their leader has no such note. A ledger that loses every machine, and is started again from unused folders with no backup, still looks new until a parent answers: that is [old-directories-unnoticed](old-directories-unnoticed.md) at its extreme.

A new ledger that has a keeper still waits for its referee's first answer. Until then no witness that a later start must ask could know of a write.

## Test

`NewLedgerTest`. Its case with a keeper, and that of `KeptKnownIssuesTest`, are expected to fail.
