# A message that is in a file twice is called rejected

## Found by

A tester's script, `messages/duplicate-in-file-rejects-live-trade`, at 57aff34f9.

## How it showed

An open sale was `Rjctd` and later settled, and a cancel in that file was not carried out.

## Cause

`send` applied the rule of a file of instructions, where a reference comes once.

## Fix

`send` answers each message alone, in order. A file of instructions is still refused, but a reference that has any sound message gets `RTRY`.

## Test

`IsoLinkTest.aMessageThatIsInAFileTwiceIsAnsweredTwice`.
