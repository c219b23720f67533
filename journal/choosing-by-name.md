# What a user says to trade by name

## The problem

Given 2,000 executions that each side had from its venue, 0.3.0 refused every purchase as `ticket_required`. Its files already named counterparties, and most sese.023 messages carry a `CmonId`.
Those programs wait for a ticket, so a name cannot by itself mean "match this".

## What selects matching

These were argued, and not measured.

| Option | Why not |
|---|---|
| By name if the ledger has the counterparty's card | An operator who adds a card would break the desks' programs. A misspelt name would get a ticket in silence, and a repeat could mean something else than its first copy |
| Both: a sale is matched by name, and also given a ticket | An old seller could no longer cancel alone once its buyer had instructed. And either the ticket would let a stranger take the trade, or every purchase would search the cards for its issuer |
| A flag on every instruction | A purchase with no ticket was always refused, so it can mean nothing else |
| **A flag, which is implied wherever 0.3.0 would have refused the request** | Chosen. It reads only the request, so `instruct --check` shows the choice |

The cost is that a file of sales needs `--by-name`, a `by_name` column or a `common_id` column. The first test of a whole day fell into this: its sales with no id got tickets, and used up their references. So that column now speaks for every row, and a file that would go both ways unasked is refused.
For old programs' sake, `CmonId` and a trade date are read only in a row that goes by name already.
A column titled `Trade ID` is still passed over. It is as often the desk's own number, which would stop every match.

## Amending and accepting

Each could have had an endpoint. That would have needed a batch form, a file form, and rules of its own for late copies.
So both are fields of the instruction. `amendment` is the number of the new version, so a copy that comes late is only a repeat. `allegement` pins the match, and the terms are stated in full, so nobody accepts what they have not seen.
`unmatched --out` and `allegements --out` can then write files that `instruct` takes back.

## Events

Programs take every event for an outcome, so a match is not an event. The outcome says whether it had matched, and listings can be narrowed to either state.
