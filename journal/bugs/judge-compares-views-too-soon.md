# The simulator compared two funds' views while a note was on its way

## Found by

The control of `planted/check`, on seed 129.

## How it showed

One side was matched and the other not yet, though neither had an unacknowledged note.

## Cause

On a trunk, a note is acknowledged when the other institution has it. `MatchJudge` took that to mean that the fund had it.

## Fix

The judge also waits until each link down to that fund has delivered all that was sent. The product is unchanged.

## Test

Seed 129, and the planted bugs of matching, which must still be caught.
