# A rejected purchase took its replacement's legs

## Found by

A tester of the operator's tools, on real processes.

## How it showed

A purchase was rejected, and its ticket was used again for the right account. After a rebuild the desk sent both, and then the approver sent its rejection. The second got `ticket_in_use`, and the first settled.

## Cause

A rival was let in only once the first use had a cancel on record. A cancel by somebody else keeps no order with the desk's requests.

## Fix

In quarantine, a ticket that has settled or may have is open to a rival, cancel or not. So a second use that had been refused is let in too. A tester found that it then kept the settled one waiting for the operator. It now ends as cancelled with the quarantine, if the first still has no cancel.
A tester of this fix then had such a refused purchase pay, where nothing had settled. One that is let in before any leg is found now ends as cancelled, unless its search finds one.

## Test

`QuarantineTest.aTicketsSecondUseIsLetInThoughAnothersCancelOfTheFirstComesLater`, `aTicketsSecondUseThatHadBeenRefusedNeverPays` and `norDoesARefusedSecondUseKeepTheFirstFromItsLegs`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
