# Four eyes, and who did what

## The problem

In a trial as a custodian, one user held a payment of USD 900,000, released it and paid. No record said who had held, released or cancelled anything. The options below were argued, and not measured.

## Where something waits

| Option | Why not |
|---|---|
| The server asks for two tokens | A replica that lags would not know the rule, and nothing would be in the log |
| Everything waits outside the books | A trade would not match, have a ticket, expire or be listed until it was approved |
| A release by another person is the approval | Moves and credentials have no hold, and a supervisor's hold could not be told from it |
| **A trade or a transfer waits in the books, on hold. The rest waits as the command itself. One table lists both** | Chosen |

A proposal's id is a digest of what was asked. So a copy makes no second proposal, a late approval cannot approve amended terms, and ids count nobody's work.
A move that waits is answered with 423, not 202, since a program that takes every 2xx for a booking would be wrong.

Credentials, cards and the rule are covered by every rule. With any of them, one person could make a second, redirect trades, or switch the rule off.

## Where actions are kept

A tape of their own would have needed its own retention, repair, export and verification. Among the postings they get all four, at the price of a longer scan for a listing.
Leaving out a client's own instructions would save 4 bytes and a reference on each, but a trade that expired would then leave no trace after a day.
An instruction from a credential in `credentials.json` is not wrapped in its sender's name, since its client is that name. So log entries of trades are no longer than before.
