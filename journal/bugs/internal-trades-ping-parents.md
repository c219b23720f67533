# Trades between two funds send PINGs above their institution

## Found by

The tester of the fixes to time and funds. 0.2.0 does not have it.

## How it showed

During 200 internal trades between two funds, and nothing else, each root logged 15 messages from their institution. They carry no terms, but show that something is busy inside.

## Cause

By reading: a ledger now answers a child's PING by sending one of its own, so that its next answer is fresh. It does so even if none of that child's work went up. That came with the pacing of crowds and liens.

## Fix

None yet. An institution should pass a PING on only for a child that has work open above it.

## Test

`KnownIssuesTest.tradesBetweenTwoFundsSendNothingAboveTheirInstitution`, in `ledger`. It is expected to fail.
