# A replica diverges after an ISIN is listed

## Found by

A tester of the core, on real processes of `f7c1955e`.

## How it showed

Open trades by name were rescaled when their ISIN was listed with decimals. A replica that then loaded a snapshot refused other trades than its peers, and stopped as `diverged`.

## Cause

A trade's rank comes from its quantity in minor units, and is not stored. A running replica kept the rank of the old units, and a loading one worked it out from the new.

## Fix

The rank leaves out the zeros that rescaling adds. The two sides of a trade then also agree on it, whichever heard of the listing first.

## Test

`RanksTest`.
