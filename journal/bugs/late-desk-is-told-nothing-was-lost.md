# A desk that comes a day after a loss is told that nothing was lost

## Found by

A tester's script, `runbooks/late-desk-is-told-nothing-was-lost`.

## How it showed

`lost` exited 0 with an empty file, where 600 instructions had been lost. The claim of a sale that had settled got `not_found`, which invites a second trade.

## Cause

What a loss had ended was forgotten after the keeping time, like any outcome. Nothing recorded that anything had gone.

## Fix

For seven days from the end of the lost span, a ledger forgets outcomes only to make room. It also stores when it last forgot one. From that, `lost` knows that its list may be incomplete, and a claim whose outcome may be gone is refused as too old to tell.

| Option | Why not |
|---|---|
| Keep outcomes until `clear-alarms` | That command is also run for other alarms, and one that is never run would fill the ledger |
| Keep only what the loss ended | A desk also claims what had ended before the backup, and a tape is dropped only from its start |

## Cost

Up to eight days' outcomes on disk in place of one day's, within `kept_instructions`. References stay used for that long.

## Test

`LateDeskTest`.
