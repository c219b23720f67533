# A fresh look-up of a settled trade said `overdue`

## Found by

A tester of the core, on real processes of `f7c1955e`.

## How it showed

With a parent cut off, one party was told `settled`, and the other's fresh look-up said `overdue`, an hour before the deadline.

## Cause

One status served both for a lock in doubt and for a trade with a leg to come.

## Fix

With the cash leg booked it says `settled`, since the cash root has decided. With only the securities booked it fails with `not_fresh`: a cheating seller can give them away, and the outcome is then `irregular`.
Failing in both cases would have brought back [an earlier bug](decided-lookup-fails.md). The checkers now refuse `overdue` from such a look-up, and still count a party as told only once both legs are booked.

## Test

The two cases of a fresh look-up in the server's `LookUpTest`. One replaces the case that demanded `overdue`.
