# A lost move that is entered anew is called done

## Found by

Two testers, with `clients2/load-counts-lost-moves-as-done`, `operators2/load-calls-lost-moves-done` and `operators2/leave-stuck-on-lost-approvals`, at 57aff34f9.

## How it showed

Moves waited for approval in a backup, which was restored. `load`, `move` and `leave` sent them again, reported success and booked nothing.

## Cause

A loss ends such a move as `lost`. Its repeat got that state with 200, and every caller takes 200 for a booking, since a move has no other state.

## Fix

The ledger refuses the repeat with `not_approved`. That mends every caller at once, and `leave` and `load positions` go on to their next reference.

## Test

`LostInstructionsTest.whatWaitedForApprovalIsLostToo`.
