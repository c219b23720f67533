# A cache of blocks made replicas diverge

## Found by

A check of the first fixes. No release had it.

## How it showed

A finished block was looked up at some replicas, and then forgotten. When its reference was used again they saw a conflict and the others did not, and an acknowledged move was lost.

## Cause

The [cache of abridged blocks](../abridged-blocks.md) is filled by reads, and used while entries are applied. We had assumed that the index names no forgotten page, but it drops only whole tables.

## Fix

The cache is emptied whenever anything is forgotten, so it can only repeat what the tape would say.

## Test

`AbridgementTest.aBlockThatWasLookedUpIsForgottenLikeAnyOther`.
