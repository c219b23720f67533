# A gateway's error in JSON hid that a write was in doubt

## Found by

A check of clients.

## How it showed

A gateway lost a reply and answered 504 with JSON of its own. For a sale that had been taken, the console showed a script error, with no doubt and no reference. Of a cancel that had acted it said "was not carried out".

## Cause

The console took every body in JSON for the ledger's. The Java client had the same mistake if the body had an `error` object: it reported a refusal with the code `other`.

## Fix

Both take an error for the ledger's only if it has `retry`, as all of the API's errors do. Anything else counts as no answer. Asking for `error.code` would not do, since some gateways send one.

## Test

`ConsoleDoubtTest.aGatewaysOwnJsonLeavesAWriteInDoubt`, in the browser, and `ClientPatienceTest.aGatewaysOwnJsonIsNoRefusal`.

## Cost

The Java client parses an error twice.
