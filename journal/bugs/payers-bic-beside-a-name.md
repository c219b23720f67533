# A sese.023 passed with another firm's BIC beside a name

## Found by

A tester of the clients, by reading the code.

## How it showed

A message named its counterparty `birch`, and gave another firm's BIC as the debtor. It was instructed against birch.

## Cause

A debtor's or a creditor's code was compared only with a code of the same kind in the chain.

## Fix

It is refused if the counterparty's card has codes of that kind, and none of that firm. Such a code never chooses the counterparty. A name that is on no card still cannot be judged, and nor can this side's own.

At first it was compared as two columns of a CSV file are. A tester of that fix showed that it refused a head office's BIC beside a branch's.

## Test

`FilesByNameTest.soIsTheBicOfWhoeverPaysBesideAMessagesName`.
