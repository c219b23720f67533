# A second restore booked a move twice

## Found by

A check of the operator's tools.

## How it showed

A backup older than the keeping time was restored, backed up again and restored again. A move that had survived both was sent again under its reference, as the runbook says. It got 201, and was paid twice.

## Cause

The archive remembered only the latest restore. The second one dropped the first one's allowance, so the time for which the first backup lay unused counted as spent.

## Fix

Outcomes and postings are forgotten by a [clock of their own](../forgetting.md), which takes no long step. The time between a backup and its restore does not count at all.

## Test

`RetentionTest.noNumberOfRestoresUsesUpTheKeepingTime`.
