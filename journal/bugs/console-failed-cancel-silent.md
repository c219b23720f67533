# A cancel failed in silence

## Found by

A check of the console, in headless Chromium.

## How it showed

Another instruction was opened while a cancel waited. No error showed.

## Cause

The error went to a view that was no longer on the page.

## Fix

It then goes to the top of the page, with its reference and its time.

## Test

`ConsoleDoubtTest.aCancelThatFailsIsToldEvenIfAnotherInstructionIsOpen`.
