# A semt.017 loses its amounts once its trades are no longer kept

## Found by

A tester's script, `outside/older-statement-has-no-amounts`, at 57aff34f9.

## How it showed

A day after its deadline, a trade was `APMT` with no `PstngAmt`.

## Cause

The amount came only from the instruction.

## Fix

It now comes from the same account's cash posting for that settlement, if the statement has one within a page or two. Where the trade names other accounts too, or the ledger is a custodian's, the entry says that the amount is missing. The first fix overlooked blocks, and a tester's script, `messages3/older-statement-gives-block-cash-to-one-fund`, saw one fund given a block's whole cash. Storing the amount in each posting would mend those, at some bytes for every trade.

## Test

`StatementApiTest.aTradeThatIsNoLongerKeptHasTheCashThatItsAccountBooked`.
