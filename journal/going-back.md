# Going back from a level

## The problem

An operator tried a release that spoke one more level, and [could not go back](bugs/no-way-back-though-unused.md), though no neighbour had that release. Any neighbour might be upgraded at any moment, and would then send what the ledger had said that it reads.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Go back whenever no neighbour is known to speak the level | One that is upgraded before it hears of the return sends a message that nobody can read. The model finds this (`WITHOUT=AWAITS_PROMISE`) |
| Withdraw the SPEAKS, and wait for its acknowledgement | New messages may still be on their way then. It would take an answer in the stream, which an earlier release does not give |
| A new message that confirms a level | It may reach a ledger that has gone back, and cannot read it |
| **Say SPEAKS once to offer, and twice to promise** | Chosen. Every release reads it, and the operator has no new step |

A rehearsal may come hours before its switch, and a neighbour may be upgraded between them. So a promise is a leader's own entry, and a leader with a staged release makes none.
If one with nothing staged has made it, the others rehearse again and refuse.

Level 2 still binds at the first word. No release below it opens this release's snapshots.

## What it costs

A new level is used one round trip later, and not at all while a release stays staged.
A ledger whose neighbour has the level cannot go back, even if no such message has been sent.

## What it does not cover

Ledgers that share a process stop one after another. A replica with nothing staged could lead one of them, and promise a level in that moment. `upgrade` stages every replica that it can reach first.
