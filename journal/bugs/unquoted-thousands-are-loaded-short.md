# `load` books 48.00 for an unquoted 48,300.00

## Found by

A tester's script, `outside/unquoted-thousands-are-loaded-short`, at 57aff34f9.

## How it showed

A row that left out its empty last cell had the right width with its number split in two. `corporate-action announce --file` read an unquoted decimal comma in a rate in the same way.

## Cause

Set-up files were read by `CsvTable`, which was written for workloads and lacks the guards of a file of instructions. It looked only at rows that were wider than the header.

## Fix

A row is refused if it reads otherwise with some cells joined. At first a control total excused that, until a tester's script, `messages3/unquoted-total-vouches-for-short-figures`, left the total unquoted too. Files of instructions had that fault as well, so a sum is now read with the cells that it may run on into. See [one reader of set-up files](../set-up-files.md).

## Test

`SetupFilesTest.positionsHaveTheGuardsOfInstructions` and `announcementsHaveThemToo`.
