# An acceptance could not be sent again after a rebuild

## Found by

A tester of the core, on real processes, before it was released.

## How it showed

It got `unknown_allegement`, and the seller stayed matched to nobody.

## Cause

The number was the lost books', and the ticket was reserved for that very purchase.

## Fix

In a quarantine the number is not checked. The instruction is held like any other, and takes its reserved ticket.

## Test

`RebuildOpenMatchesTest.anAcceptanceGetsItsMatchBack`.
Its script is `resent-acceptance-is-refused`.
