# The oracle took a true alarm for a fault

## Found by

Seed 51343 at b063cac30.

## How it showed

After a blackout of every machine, a custodian had the alarm `parent_unheard` when the oracle looked.

## Cause

The product was right. The depository had a leader 0.66 s after the others, and ledgers hear their parents from the roots down. So the custodian had waited its second, and raised the alarm.
We replayed the seed on 0.6.0 with an oracle that waited. The alarm ended by itself 11 ms after the look, and the seed kept every promise to its end.

Every other stage gives ledgers up to 1.5 s to hear their parents before it judges. The blackout did not.

## Fix

The blackout waits as the others do. The oracle and its limits are unchanged, and with that one change the seed passes on 0.6.0.

## Test

`OracleTest.afterABlackoutALateRootRaisesAnAlarmThatEndsByItself`.
