# `up` waits for a halted ledger, and `recover` waits for `up`

## Found by

A tester who followed only `next-step`, on real processes.

## How it shows

A local network is down, one ledger's disks are old, and its keeper's disk is lost. `next-step` says `up`. The ledger halts, as it should, but `up` goes on waiting for it. That was seen twice, for over two minutes each time.
Asked from another terminal, `next-step` says `recover --accept-local-loss --rebuild`. That had not ended after two minutes either (seen once; by the code, it says that it waits for another command). No data is at risk.

## Cause

Read, and not run. `LocalNetwork.awaitReady` waits five minutes for a leader, and replicas that know their disks are old elect none. `up` holds the folder's lock meanwhile, which `recover` needs.
If no process was running before, `up` stops them all again when it fails or is interrupted, so `next-step` then says `up` again.

## Fix

Once every replica of a ledger says `disks_old`, `up` fails, leaves the processes running and names `next-step`. `UpAndDownTest` has the case.
