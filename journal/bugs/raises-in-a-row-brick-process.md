# Two raises in a row still left processes that could not start

## Found by

A check of upgrades and disks.

## How it showed

Two ledgers shared their processes. `memory_mib` was raised for one at its leader, and at once for the other at another process. Both got 200, and no replica started afterwards. With unequal heaps the `limits` command did the same, however long apart.

## Cause

A process learned of a raise that was asked elsewhere only once a second, and that look also erased a raise that it had just allowed. The command compared the other replicas' heaps with one ledger's limit, not with the sum.

## Fix

Before it allows a raise, a process reads its other ledgers' limits fresh, and keeps the room for 30 seconds. The command has every running replica do that first, by `POST limits/prepare`, so two commands at once cannot both pass either. A caller of the API who leaves that step out is checked at one replica alone, as the manual says.

## Test

`PackedProcessesTest.aRaiseSeesOneThatAnotherProcessHasJustTaken` and `raisesMustFitEveryHeapTogether`; `HeapClaimsTest`.

## Cost

In a shared process, a raise of `memory_mib` gets 503 while another of its ledgers has no leader. A raise that one replica refuses keeps its room at those that allowed it for 30 seconds.
