# Enter on a date's calendar button sent the form

## Found by

A tester of these fixes, on real processes, before they were released.

## How it showed

A payment that was to be dated was paid at once.

## Cause

The [fix of Enter](console-misleads.md) took every such key for a submission.

## Fix

The browser again decides when a form is sent, and the page only picks the button.

## Test

`ConsoleControlsTest.enterOnAMenuSendsNothing`.
