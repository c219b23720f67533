# Instructions that had expired filled the queue of approvals

Found by a tester of clients.

## How it showed

After 50,000 dated sales had expired unapproved, nothing was listed, but every new request got 429.

## Cause

A request lapsed at the latest day to which its instruction could be carried, 181 days on. Nothing removed it when the instruction ended.

## Fix

An instruction's outcome now ends its request. The upgrade drops those that 0.4.0 had left.

## Test

`FourEyesTest.anInstructionThatExpiresUnapprovedGivesUpItsPlace`.
