# A hidden file refuses a folder of cards

## Found by

A tester who tried faults that other software has had, on real processes of `f7c1955e`.

## How it showed

`counterparty add FOLDER` added nothing if the folder had been copied from a Mac.

## Cause

It read the hidden `._NAME.json` files as cards.

## Fix

Hidden files are passed over.

## Test

`RulebookTest.hiddenFilesAmongCardsArePassedOver`.
