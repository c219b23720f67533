# `up` issued money on a provisioned network

## Found by

A second check of the operator's tools.

## How it showed

`up`, run to restart a dead replica, gave each institution 2,000,000 dollars and 20,000 shares.

## Cause

It took any folder with no `funded` file for a new network, and `provision` writes none.

## Fix

`up` marks a network as it makes it, and funds no other.

## Test

`PackedProcessesTest.upIssuesNothing`.
