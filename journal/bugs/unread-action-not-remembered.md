# A refused step of a corporate action could still act

## Found by

A suspicion from reading the code, which a test on real processes bore out.

## How it showed

`pay` for an id that was not yet announced got `unknown_action`. The same bytes, sent again after the announcement and the record, approved the payment. A correction had the same gap, as did an announcement that got `not_a_business_day`.

## Cause

A replica needs the action's terms to read a total or a position, and the calendar to read a date. Where it could not, it refused the request itself, so the ledger never heard of the refusal.

## Fix

The replica logs `CorporateAction.Unread` in the word's place. The ledger refuses that, and remembers it under the client and the id, since the figure could not be read. If the action or the calendar has changed meanwhile, the sender is put off instead.

## Test

`RefusedActionTest`, and `DividendTest.noCopyOfAPaymentActsThatWasRefusedBeforeItsActionWasKnown`.
