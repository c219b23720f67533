# Closing a connector left calls that never ended

## Found by

A check of clients.

## How it showed

With the ledger down, up to 20 of 20 futures were still pending 15 s after `Connector.close()`.

## Cause

Closing failed only the calls that were on a connection. One that was between tries was only a timer, and the stopping loop dropped it.

## Fix

The session keeps what it has put off, and runs it on closing. Each call then finds the client closed, and fails with whatever doubt it has.

## Test

`ClientPatienceTest.closingEndsCallsThatAreBetweenTries`.
