# A keeper that has crashed builds on damaged files

## Found by

A tester's script, `keeper3/crashed-keeper-keeps-damage`.

## How it showed

A keeper was killed, and one bit was changed half a megabyte into a ledger's log on its disk. It started again, and the ledger was covered with no alarm. Every replica lost its disk 30 s later. The ledger stayed `probing` with `damaged_run`, and `recover` failed.

That was so in three runs of four. It recovers if no bit is changed. So does 0.6.0 with the damage, since a crash made it take a new base.

## Cause

A new run now [begins with a broken one's files](crashed-keeper-is-sent-everything.md), and `Run.broken` reads back only the entries that may not have been synced. The rest is left to `Patrol`, which reads 32 records of one ledger every 250 ms, and begins again at each start. With small entries that is about 25 KB a second for the whole keeper, where the manual said a megabyte or two.

## Fix

None yet. The patrol could be bounded by bytes or time alone, and go round quickly after a crash. Or the keeper could read a broken run whole before it builds on it.

## Test

Only the script, which is in `finds/`.
