# An amended payment was paid twice

## Found by

Testers of the core and of the clients, also as `amended-trade-books-twice` and `old-amendment-replaces-new-instruction`.

## How it showed

An amendment brought the deadline forward. Once the outcome was forgotten, a copy of the first version was taken as new. A copy of an amendment could also replace a later instruction with that reference.

## Cause

An outcome is kept until after its last version's deadline, and nothing remembered the others.

## Fix

An amendment records both versions for good, by reference, number and deadline. The reference can still be used with another date or deadline. That costs two kept records for each amendment, and one more look-up for each new instruction by name. Amendments that 0.4.0 took have [no such record](upgraded-amended-payment-is-paid-twice.md).

## Test

`AmendmentsTest.noVersionActsAgainOnceItsInstructionIsForgotten`.
