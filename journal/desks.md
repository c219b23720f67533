# Desks on one ledger

Several desks share an institution's ledger, and none may see another. Before this, every credential had every account, and changing one took a restart of each replica.

## Where a credential is checked

Any replica takes a request, and its books may be behind. Checking only there would let a revoked token write through a follower that had not yet heard.

So a request carries its credential's name into the log, and the ledger judges it in order with the revocation. The check is then part of what the simulator
runs, and the planted bug `honour-a-revoked-credential` fails on the second seed. Requests under the server's own credentials are not wrapped, and pay nothing.

Reads have no place in the log, so the token is checked again when the fresh answer is ready. The opposite case needed more thought: a follower that has not
heard of an *issue* would say 401, which clients rightly never retry. An unknown token therefore waits for a fresh read, which it shares with all others that are waiting, and gets 503 if it turns out to be valid.

## Who sees an instruction

| Rule | Verdict |
|---|---|
| Whoever covers the client that sent it | A desk could not see a supervisor's trade on its own account, and so could not explain its own locks. |
| Whoever covers any of its accounts | A block across desks would show each the others' shares. |
| Whoever covers all of its accounts | Chosen. A desk sees only its share of a wider block's lock. |

Events stay with the client, because they must be numbered without gaps, and a number shared among desks would count the others' trades. That is also why a client's sub-tree
never changes, why a listing's cursor is made of the instruction's own terms, and why a desk gets no link positions and no `status`.

## A ticket that another desk has used

`ticket_in_use` would tell a desk that a neighbour took the trade. Simply letting both go ahead is unsafe: once a transfer has settled its secret is known along the route,
and anyone there could expect the hash again and claim a second payment.

The second instruction is accepted and **shadowed**. It looks as it would at another ledger, waiting for the other side, and sends nothing. Our first version shadowed it for good.
Then a desk that took a ticket by mistake and cancelled would have left the rightful one waiting until its deadline, with nothing to show why. The ticket now passes on.
Attempts that lock first [gave the shadow away](bugs/desk-learns-neighbour-took-ticket.md), and a payment's still do.

`own_ticket` was kept. It tells the holder of a ticket that the seller is on the same ledger, which both must know to instruct as internal.

## Holds and dates

A hold is a cancel that can be undone, and uses the same path: withdraw the EXPECT, refuse the next attempt, and leave a live one alone. No message was added, so the model is unchanged.
`ControlTest` puts a hold on after each message of a trade in turn. It also shows the same messages outside for a buyer that is late, held, dated or short.

A cut-off for each ledger was the obvious design, but the deadline is a term of the ticket. Two parties that name only a date must derive the same one, and
`instruct --check` must do so with no network. So the settlement day is the UTC day everywhere.

## Late copies

Holds had a revision, and priorities, suspensions, drains and the clearing of alarms did not. One `Revision` now guards all five. Each thing has its own count,
so that suspending one child does not refuse a request about another. The count must be read fresh: from a replica that lags, a request that
finds things already as it asks would succeed without raising it, and leave an opposite request free to land. An alarm raises the count only when its kind is new,
or a neighbour that kept misbehaving could stop every clearing.

The revision was optional at first, to keep `curl` short, which left the plainest request the unsafe one. It is now required. Having the server read it on
arrival would guard nothing: a copy that was delayed on its way to the server would read the newest.

## Everything at once

A listing of 200,000 open instructions was known to hold the loop. Timing a bare ledger showed worse, because instructions that name only a date all share one cut-off.
These are the longest single steps, in three runs with the quick compiler on a busy machine, and a tick every 10 ms.

| 200,000 instructions | Before | After |
|---|---|---|
| Expire at one cut-off | 1,171 to 1,321 ms | 65 to 88 ms |
| Start on one date | 205 to 348 ms | 60 to 74 ms |
| Are listed | 44 to 89 ms | 8 to 17 ms |

A cap on timers for each command would not have helped, since an entry holds thousands of commands. A cap for each entry would have let slow entries push expiries past
their deadlines. So the cap is in log time. One long step remains, in which the agenda sorts the crowd's timers; the others took at most 13 ms.
An index in the listing's order would have cost every trade, and its counts would still have needed a pass.
