# A slow, steady reader was cut off

## Found by

A check of the fixes to links, copies and the console. No release had it.

## How it showed

A client took a reply of several megabytes at tens of kilobytes a second, and the replica hung up after 30 s.

## Cause

The kernel's buffer drains for long before it takes more, so the reply looked [unread](cut-off-batches-shut-replica.md).

## Fix

Unread replies cost a connection only while their credential's room is full.

## Test

`HttpLimitsTest.aClientThatStopsInABodyOrWhoseRepliesAreInTheWayLosesItsConnection`.
