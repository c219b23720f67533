# A wrong vouch can splice two histories

## Found by

A check of the second fixes to marks and clocks, in one run.

## How it showed

Two machines were rolled back with their `known/`, and vouched for while the third was away. New moves were acknowledged. When the third returned at a restart of all three, fresh reads gave 6,991 shares for 7,000, with no alarm.

## Cause

A vouch [skipped the lost terms](term-reused-after-giving-up.md) only if it saw a mark. Without one the group used a lost term again, and one position named two entries. A restore on machines with no marks did the same.

## Fix

Every vouch for a disk and every restore skips (`TermSkip`). A fixed skip would not do: two vouches for the same disks would reach the same term. A random one keeps them apart, but half the time the lost history is then the later, and the sound replicas are the ones that stop.
So the new term is the clock's count of seconds since 2025. Only if that is not past the terms in use, or is absurd, is the skip drawn at random, from 99,000 values.

A group that is [rolled back whole and unnoticed](old-directories-unnoticed.md) needs no vouch, and still uses its lost terms again.

## Test

`LostHistoryTest`. On real processes a fresh read gave 111 shares for 100 before the fix. After it the read gave 100 and only the returning replica stopped, also after two vouches for the same disks.

## Cost

A vouch beside a running leader costs one election. Terms have eight digits afterwards, and the jump sets off the alert on elections.
