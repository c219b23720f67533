# Unproved advices and exports had no mark

## Found by

A check of clients, for `advices`. The other two came from a look at every read.

## How it showed

`GET advices?consistency=as_it_stands` looked just like a fresh page. So did one instruction's advice and an audit export, and the commands for those two said nothing either.

## Cause

The mark was a field of each JSON document, and these formats have no place for one.

## Fix

The router sets `Tidewater-Consistency` on every reply to such a read, and both commands say that the books may be behind, `audit export --json` too.

## Test

`UnprovedReadsTest`, for every endpoint that takes `consistency`.
