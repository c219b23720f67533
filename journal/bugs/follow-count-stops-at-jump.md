# `follow --count` stopped early after a restore

## Found by

A check of the first fixes. No release had it.

## How it showed

It printed one outcome of five, and exited 0.

## Cause

It counted by the events' numbers, which [now jump](restore-reuses-event-numbers.md).

## Fix

It counts what it prints.

## Test

`RunbooksTest`, which follows across a restore.
