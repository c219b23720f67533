# Trades between two funds sent PINGs above their institution

## Found by

A check of the fixes to time and funds. 0.2.0 does not have it.

## How it showed

During 200 internal trades between two funds, and nothing else, each root logged 15 messages from their institution. They carried no terms, but showed that something was busy inside.

## Cause

Since `60cbc6a3`, a ledger answered a child's PING by sending one of its own, so that news of a stall reaches any depth. A fund pings after every 64 messages, internal ones too.

## Fix

A fund's PING says whether to ask onward, and does so only for a trade with the network that is waiting out a stall. An institution passes on no other. The flag never leaves the institution.

Passing PINGs on for any fund with work open above would not do: one standing sale would then show the rate of all its internal trades.

## Test

`RouteTest.tradesBetweenTwoFundsSendNothingAboveTheirInstitution`, with and without a sale open above.
