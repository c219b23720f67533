# A rebuilt bank differs from its parent, after a loss of thirteen ledgers

## Found by

Seed 50941 at b063cac30, with `--aim lost-dividends`. It fails in the same way at 11ecd6458.

## How it showed

Thirteen ledgers, both roots among them, went back to backups at once, in the stage that plays dividends. A cut link held up their rebuilds for 11 s. Then a bank's parent excused it, and the bank excused its four children, two of which were paying ledgers.
When the bank's own rebuild ended, its cash differed from its parent's figure. It raised `omnibus_mismatch`, shut its links and served nothing, as it should on a difference. But there should have been none.

## Cause

Not found. The bank had two debits in suspense, of 41 and 34 units. We do not know which end was wrong, or whether dividends played a part. The seed ends there, so it does not show whether another restore and rebuild would agree.

## Why it is open

It was found after the last CI run. It has no test but that seed, which replays only on those commits. The oracle has no allowance for it.
