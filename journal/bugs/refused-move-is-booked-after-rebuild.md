# A move that had been refused was booked after a rebuild

## Found by

A tester of the operator's tools, on real processes.

## How it showed

A move was refused for want of shares, and later made under a new reference. The desk sent both again, and both were booked.

## Cause

The refusal was lost, and the runbook said to send everything again.

## Fix

The ledger cannot work out the first answer. "Refused, then the purchase settles" and "the purchase settles, then booked" leave the same backup, the same testimony and the same requests. So such a move [waits for an operator](../quarantine.md#moves), who asks its desk. A move that is short waits too, so no late copy acts after a refusal.

The tester's script demands the right balance with no operator, and so cannot pass in both histories. Its replacement sends the same requests, demands that nothing is booked meanwhile, has the operator decide, and demands the same balance.

**Still open:** a refused move is booked if it is sent again ahead of the request that had taken its funds, or only after `clear-alarms`. Both depart from the runbook.
When the first comes, the ledger has seen just what it would if that move had been the only one, and booked. So only making every move wait for `clear-alarms` would stop it, and that was not built: several checks demand that an amply funded move is booked at once. The second looks like any new move.

## Test

`DoubtfulMovesTest` runs both histories. Its case of a move that is sent out of order is expected to fail.
