# One entry walks a whole table

## Found by

Reading the code for the cause of [another stall](accepting-allegements-hangs-ledger.md).

## How it showed

No run has shown a stall from these. Their work grows with the number of open instructions, and nothing else is applied meanwhile.

## Cause

Several changes concern every open instruction, and each had a loop of its own.

## Fix

A `Sweep` visits 2,000 rows a millisecond, and its place is stored. Slots differ between replicas, so it keeps the rows in order of age, for eight bytes a row. A wider margin, a new calendar and a new tolerance use it.

**Part is open.** These still take one entry:

| Walk | What a fix needs |
|---|---|
| The holds after a revocation, a restore or an allocation of suspense | They must act at once, so each row would have to check an epoch |
| A channel's new epoch, over that pair's listings | The same, for listings |
| A listing of instruments with decimals | A restored replica marks all its rows at once, so the others would have to store how far they are |

## Test

`SweepTest`. `FullTablesTest.aRevocationDoesNotVisitEveryInstructionInOneEntry` is expected to fail.
