# `cancel` said that a rejected trade may settle

Found by a tester of the fixes to privacy and four eyes.

## How it showed

`cancel` of a matched trade that had been rejected said both that it cannot settle and that it may.

## Cause

The command had one sentence for every matched trade.

## Fix

It has another for a rejected one.

## Test

`ConsoleOversightTest`, in `aRejectedTradeIsNotSaidToSettle`.
