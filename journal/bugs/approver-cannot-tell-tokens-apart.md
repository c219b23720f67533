# An approver did not see what they approved

Found by a tester of privacy and four eyes, and by a tester of the console.

## How it showed

An operator asked for a colleague's credential with his own token's hash, and then approved his own payment as her. A payment showed no ticket or dates, and a block only "2 accounts".

## Cause

The approver's text was written by hand, for a few of the terms.

## Fix

A credential shows its token's hash, which `credential issue` prints too. An instruction shows each account's share and then every field of the API, so a new field cannot be left out. Two credentials of one client are one pair of eyes.

## Test

`ConsoleOversightTest`, in `anApproverSeesEveryTerm`, and `FourEyesTest.aPaymentLeavesOnlyOnceAnotherPersonApprovesIt`.
