# A lost root books a payment twice, when two late ledgers report it

## Found by

Seed 50941 at b063cac30 and 57aff34f9, with `--aim lost-dividends`.

## How it showed

Thirteen ledgers, both roots among them, went back to backups at once. Three banks in a chain were each heard late by their parents. When the lowest had been rebuilt, its cash was 11 units below its parent's figure, so it raised `omnibus_mismatch` and served nothing. The parent was the wrong one: the cash root had booked one payment twice. Dividends played no part.

## Cause

A ledger that is heard late has its postings reported up to the root. The middle bank's backup had the payment, and so had an institution two levels down, so the root heard of it twice, ten seconds apart.

The root asks its journal once whether it has booked an attempt, and keeps the answer. It then booked the payment, handed both legs down and forgot the evidence, but kept the answer "unbooked". So the second report was news. In the seed it was the receiver's word, and the operator ruled that it had settled, which was true. A payer's word needs no ruling.

## Fix

A ledger notes each attempt that it has decided as ended, when it forgets the evidence of it. It keeps that while anybody may yet speak.

We had guessed that the cause was going on without a child that is itself being rebuilt, and planned to refuse to excuse such a child. We did not build that. Only the child can say that it is being rebuilt, so any institution could then hold up a root for good. A child that is merely cut off reports just as late.

## Cost

One attempt on the heap for each settlement that was still in the evidence at the end of the rebuild, until every child has answered.

## Test

`RebuildRepeatedWordTest`. The seed passes at 57aff34f9 with only this fix added.
