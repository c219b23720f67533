# The lost span began too late, if old books had waited for a parent

## Found by

A tester of rebuilds left it as a lead, from reading the code. A unit test showed it.

## How it showed

A ledger started on old disks while a parent was silent, and its time moved on meanwhile. The parent then showed the loss.
The span that was named began at that later time, so desks were told to send too little again, and a statement that lacked the lost work could be called final.

## Cause

The span began at the books' present time, unless a child was ahead. That is right only for books whose time has stood still.

## Fix

The books note their time when they begin to wait for a parent, and keep it until they serve without waiting (`Recovery.wentBackToMillis`). A rebuild's span begins there, and so does that of a halt whose loss is accepted.
If an operator has vouched in the parent's place, that time is dropped, since the log does not tell a vouch from an answer.

## Test

The first three cases of `OldBooksTest`.
