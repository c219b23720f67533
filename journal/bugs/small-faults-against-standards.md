# HEAD got 404, cards took mistyped codes, and an advice gave the wrong reason

## Found by

A tester of standards, who saw each once on `f7c1955e`.

## How it showed

`HEAD` and `OPTIONS` on `/v1/ready` got 404. `counterparty card` took `--bic NOTABIC` and an LEI with wrong check digits. A free delivery against a trade was advised as `NCRR` and `DMON`.

## Cause

Each was left out.

## Fix

`HeadRequests`, `PartyCodes`, and `FRAP` in `Sese024`. Three other leads were left, for these reasons:

| Lead | Why |
|---|---|
| `--trades-above USD=1.000` is taken as 1.00 | Options are spelt as the API is, with no grouping. The command prints the rule, and the mistake only asks for more approvals |
| `Birch CLO XXX` and `Birch CLO` are one party | Both have the shape of one BIC, and the key is in the digests of stored tickets. Two cards with one key are refused |
| A PUT that gets 200 and stores nothing raises `store_damaged` | The store has lost an object that it confirmed, which is what the alarm is for |

## Test

`SmallHeapHealthTest`, `LookUpTest.aHeadGetsNoBodyAndLeavesTheReplyBeforeItWhole`, and two cases of `ByNameTest`.
