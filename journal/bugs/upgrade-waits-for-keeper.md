# An upgrade went on waiting for its keeper

## Found by

A check, on real processes, in both of two runs at `e71daa04`.

## How it showed

All three data directories were emptied during a switch. The ledger loaded from its keeper, switched and served, with nothing lost. Each rerun of `upgrade` then waited in silence, and was stopped after 200 s.

## Cause

The new leader opened a run that continued the old one, and began to send a base of the new rules. When the run was named, the keeper deleted every file that no run needed, and those parts with them.
The leader thought them stored, and asked for ever to make them the base. The keeper said nothing. It would also never have trimmed that run again.

## Fix

The keeper answers such a request with how many parts it has, and the leader sends the rest. A replica that no longer leads no longer reports `keeper_lags`.

## Test

Each of `SwitchTest`'s wipes now waits for the new base. Thirteen of the nineteen failed before the fix.
