# `bench` reported trades as half done that had only gone unheard

## Found by

Our own study of overloads, in two deep collapses.

## How it showed

`bench` reported half-done trades and wrong balances, though every asset and omnibus agreed.

## Cause

It stops listening 15 s after the last deadline. A side that it had not heard of by then counted as not settled.

## Fix

It now looks such sides up, for a minute at most, and checks trades and balances by what their ledgers say. They still fail the check that everybody was told in time. A side that no look-up finds settled, while its counterparty is, still counts as half done.

We made a collapse on `5c8981a6e`: `full`'s ledgers were offered 12,000 a second, with every node moved to one core. Of 198 trades, only one side had been told `settled`. Each other side was found settled, and every balance was right.
The two first collapses left no books to ask.

## Test

`AuditTest.aSideThatSettledUnheardIsNeverToldButNotHalfDone` and the test after it, in `harness`. The look-ups themselves ran only in that collapse.
