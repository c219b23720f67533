# The console hid what an upload had done

## Found by

A check of the console, in headless Chromium.

## How it showed

A token was revoked during an upload. The page showed only its sign-in form, with about 2,000 rows live.

## Cause

The first refresh that was refused left the page, before the answer to the file came.

## Fix

The session ends only once no form is working or showing its result.

## Test

`ConsoleDoubtTest.whatAFileDidIsShownEvenIfItsTokenIsRevokedMeanwhile`.
