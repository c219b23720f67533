# Listing approvals stopped a replica for seconds

Found by a tester of clients.

## How it showed

After 45,000 dated sales had expired unapproved, each listing took 2 s on the loop and gave no row. Leaders changed seven times.

## Cause

A page ended only by the rows that it showed, and it looked up each ended instruction in the archive.

## Fix

[Such requests are now gone](expired-requests-fill-approvals.md), so a page looks up only what it shows.

## Test

`FourEyesTest.anInstructionThatExpiresUnapprovedGivesUpItsPlace`.
