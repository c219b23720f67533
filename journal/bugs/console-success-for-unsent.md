# The console showed success under a file that was never sent

## Found by

A check of the console, in headless Chromium.

## How it showed

A second file was chosen while the first waited. Its Send was dropped, and its name stood above the first one's result.

## Cause

A busy form ignored a second submission, but could still be changed.

## Fix

A form is locked while it works, its result names its file, and a dialog that was closed meanwhile opens again.

## Test

`ConsoleDoubtTest.aFormIsLockedWhileItWorksAndItsResultNamesItsFile`.
