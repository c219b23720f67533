# An amended instruction was on no page, or on two

## Found by

A tester of the core under load.

## How it showed

Deadlines were amended between two pages of a listing of 300.

## Cause

The cursor goes by the instructed deadline, which an amendment changed.

## Fix

The cursor goes by the first version's deadline. The most urgent rows, and the order within a page, still go by the present one.

## Test

`AmendmentsTest.aDeadlineThatChangesBetweenTwoPagesLeavesEachInstructionOnOne`.
