# An amended trade of 0.5.0 goes in parts against its `NPAR`

## Found by

A tester's script, `clients2/amended-npar-goes-in-parts`, at 57aff34f9.

## How it showed

After the upgrade, `amend` corrected a sale's amount, and a part of it settled.

## Cause

0.5.0 kept no `whole`. Its instructions stay whole by their age, and an amendment is a new one.

## Fix

An amendment of such a trade inherits `whole`, unless it says otherwise. The file from `lost` still has no `whole` for one that was never amended.

## Test

Only the script, which needs a network of 0.5.0.
