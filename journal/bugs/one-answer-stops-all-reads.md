# One desk's slow download kept another from holding a payment

## Found by

A check of clients and connectors. No release had it.

## How it showed

For the 42 s that a file's answer of 51 MiB took to leave, other desks' reads at that replica got 429. A `hold` gave up, with two replicas idle, and its payment was made.

## Cause

The answer was counted in the room for all requests, though the room for files had paid for it. Short writes were exempt from a full room, but a hold looks its revision up first. And the client stayed at a replica that answered 429.

## Fix

A file's answer is counted once. A credential that holds little can look up an instruction that is no block. A read or a file that gets 429 twice goes to another replica.

## Test

`SharedRoomTest`.
