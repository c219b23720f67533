# A fund on new machines confirmed its institution's old backup

## Found by

Checks of restores and of upgrades, each alone. No release had it in this form.

## How it showed

A fund lost its machines and started from unused folders. It confirmed a backup of its institution from before their first transfer, which then showed 10,000 shares for 9,600.

## Cause

[Letting a new ledger serve](new-ledger-serves-nobody.md) before its parents answer also made it a witness.

## Fix

A ledger that begins that way logs each parent as unproved, until that parent confirms it. Meanwhile it is no witness to that parent's backup, nor to a child's. Testing for empty books would not do, since it serves, and one new account would make it look old.

A check of this fix then had the fund confirmed by its institution, which had been started empty too. So a ledger with empty books now asks as a restored one does, and only a parent that has itself been confirmed answers as a witness.

## Test

`NewMachinesTest`, with and without a restart.

## Cost

Up to two more log entries when a ledger is founded. A restored parent needs `excuse` for a fund that has never reached it.
