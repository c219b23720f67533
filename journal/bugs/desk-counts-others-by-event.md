# A desk could count a supervisor's work for other desks

## Found by

A check of clients.

## How it showed

A back office made two moves on a desk's accounts, and 37 on another desk's between them. The desk may not read the back office's events, but its look-ups of the two moves gave `event` 1 and 39.

## Cause

A desk sees any instruction that lies within its accounts, and the view of a finished one always had its event's number. That number belongs to the client that sent it.
The answer to a cancel had it too, as did an operator's issue to the desk.

## Fix

Look-ups and the answers to controls go through `Caller.view`, which leaves `event` out unless the caller may read that client's events.

The other places that show a number were read, and needed no change:

| Place | Why |
|---|---|
| Receipts, and the answer to a file | They are of the caller's own client |
| Events, their stream, `advices` and its headers, `whoami` | They are only for clients that the caller may follow |
| A listing | Its instructions are open, and have no number |
| A sese.024 or a sese.025 | It has no number |
| A statement, balances | A desk gets no `sequence` and no position on a parent's link |

`event` was optional already. The Java client, the commands and the console take numbers only from events.

## Test

`DeskIsolationTest.aSupervisorsInstructionsDoNotCountItsWorkForAnotherDesk`, and `whoeverMayReadAClientsEventsIsToldTheirNumbers` for the other side.

## Cost

A desk's program must tell a finished instruction by its `status` or `finished_at`.
