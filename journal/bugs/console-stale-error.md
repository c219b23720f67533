# The console kept errors that were no longer true

## Found by

A check of the console, in headless Chromium.

## How it showed

"Cancelled" stood above "no leader". Dialogs reopened with their last error.

## Cause

Only a later control that succeeded cleared an error.

## Fix

Each control is judged against every new state of its instruction. A form drops its error when it is reopened or given another file.

## Test

`ConsoleDoubtTest.anErrorGoesOnceItsControlHasActed` and `aFilesErrorUsesTheFormsWordsAndGoesWithTheFile`.
