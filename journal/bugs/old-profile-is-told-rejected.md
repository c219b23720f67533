# A settled sese.023 is called rejected under an old profile

## Found by

A tester's script, `clients2/old-profile-is-told-rejected`, at 57aff34f9.

## How it showed

After a loss the answer was 200 and `Rjctd`, and `books_lost` was cut off its text.

## Cause

That error was written as the refusal of each message.

## Fix

The whole file gets `books_lost`, as an error in JSON.

## Test

`IsoCopiesTest.aFileForOtherBooksIsAnErrorAndNoRejection`.
