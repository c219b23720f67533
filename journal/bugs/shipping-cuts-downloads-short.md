# Downloads fail while postings move to the store

## Found by

A tester of history and backups, on real processes of `f7c1955e`. A tester of standards found it too.

## How it showed

With no fault, `audit export`, `actions` and a long `statement` ended with "the download was cut short".

## Cause

A reader decided at its start which pages were in the store. A page that moved afterwards was deleted from the disk before the reader came to it.

## Fix

Every reader of postings, a testimony too, gets its pages from `Shipments.complete`. That now follows a page to the store. [Trusting pages](../trusting-pages.md) says why it does not hold the files.

## Test

`ShippingTest.aReaderFollowsPostingsThatMoveAfterItBegan`.
