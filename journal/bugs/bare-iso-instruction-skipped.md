## Fix

0.3.0 added more patterns for ISO's names, and still passed over camt.029's `RsltnOfInvstgtn`, and any message in base64. `Wrappers` now lists what may be [passed over](../declared-totals.md#what-a-wrapper-may-hold), and refuses the rest.

## Test

`Sese023Test.noMessageOfAnotherKindPassesForAWrapper` and `aBareMessageWithANameOfNoUsualFormIsRefused`, and `DamagedFileTest`.

## Cost

A wrapper with a group of its own design, not named as a header, needs `--ignore-elements`.
