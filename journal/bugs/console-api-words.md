# The console spoke in the API's words, and did not mark a lock's hold

## Found by

A check of the console, in headless Chromium.

## How it showed

A control's error began `hold_revision:`, and an upload's advised `--decimal-mark` in place of the form's own menu. In the list, a lock that was held, or whose cancel had been asked for, looked like any other.

## Cause

The API's messages were shown as they came, and the list showed only the status.

## Fix

An error names the form's label or menu, or no field. Such a lock says "Hold requested" or "Cancel requested".

## Test

`ConsoleDoubtTest.aFilesErrorUsesTheFormsWordsAndGoesWithTheFile`. No test looks at the marks in the list.
