# Two trades ended with one leg after nearly every ledger was lost

## Found by

The simulator, in seed 7003562, one of about 3,300 new seeds. It has not been shown on real processes.

## How it showed

Eight of nine ledgers were lost at once: both roots, every custodian and bank, and the seller. Only the buyer was spared. Some came back from backups, and the roots and a custodian from keepers that had been cut off.
Two trades had locks open at that moment. After the rebuilds each ended `irregular` for both parties, and both ledgers raised `legs_differ`.

## Cause

It is unknown, and no fix has been tried: the seed was found just before the release. It fails in the same way at `a45120b9`.
The next step is to see which leg was booked, and what evidence each root's `Inference` had of those two attempts.

## Test

`LostBooksTest.noLegsDifferAfterBothRootsAndMostLedgersAreLost` is expected to fail. It replays that seed's disaster, so a change of the draws can make it pass with no fix.
