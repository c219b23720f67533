# A manifest with two equal entries passes half a file

## Found by

A tester's script, `outside/manifest-passes-half-a-file`, at 57aff34f9.

## How it showed

A manifest stated three holds and three cancels. A file with only the holds was carried out.

## Cause

Equal figures were taken for one total that is repeated, as a header and a trailer repeat it.

## Fix

Like elements with no message between them give a total in parts, and are added up.

## Test

`DamagedFileTest.aManifestsEqualEntriesAreAddedUp`.
