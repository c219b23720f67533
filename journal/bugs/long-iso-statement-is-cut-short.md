# An ISO statement of over 5,000 settlements is cut short

## Found by

A tester's script, `limits/long-iso-statement-is-cut-short`, at 57aff34f9.

## How it showed

Both formats failed at every try, and the replica logged nothing.

## Cause

A reply is released once its head has been sent. The second page's look-ups took that for a client that had gone. The older test had only moves, which need no look-up.

## Fix

A streamed reply is wanted for as long as its connection is open.

## Test

`LongStatementTest`.
