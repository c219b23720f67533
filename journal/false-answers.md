# Answers that were false

Six answers of the first release were untrue, or led an operator to do harm. Each was reproduced on a running network.

## A look-up said `locked` after the other party was told `settled`

A look-up confirmed its own leader and asked nobody else, while the outcome was still coming down the trees. The simulator only ever looked up a party
that had its own outcome, so it could not see this. It now looks up, or lists, the other side at that moment, and `look-up-without-asking` is planted.

| Option | Verdict |
|---|---|
| SYNC both trees for every look-up | A finished instruction would be unreadable while a parent is cut off, and every look-up would cost a climb to the root |
| SYNC only for a `locked` or `short` one | Enough for freshness. But a client that polls would show its custodian, by the SYNCs, when an account stops being short |
| Read locally, then SYNC for `locked`, `short` and `pending` alike | Chosen. A `pending` one is answered even if its SYNC fails, since no settlement can have changed it |

Writes and events gained no round trip. The price is that a cut-off ledger shows `overdue` only to a caller who asks for the books as they stand.

## A party with one leg booked was told that its lock was kept

A new status was rejected: the legs arrive milliseconds apart in every trade, so programs that know only the old statuses would meet it on a healthy
network. `waiting.leg_to_come` is a field that they skip. Once the leg is overdue a fresh look-up answers without asking, because it knows the outcome.

## A restore booked a move twice

References belong to a client, and a client was named after its credential, whose name could not be used again. Now it can, for the same client only.
That opened two races, both closed: a request signed with the old token names that token, and a revocation can name the time of issue.
A new name for a revoked trader's accounts is refused until the operator says which client is meant.

The same harm had a second cause. A backup older than a day forgot its references as soon as its clock caught up. The time that it lay unused no longer counts.

## A child that had left kept a restored custodian frozen

A custodian decides nothing, so its parent's confirmation already proves that no omnibus has moved. A child's answer protects only that child's link.
Not waiting for any child was rejected, because a child's gap is the sign that a later disk is worth looking for. So only a suspended, empty child is
passed over unasked, and an operator can excuse others.

## A forgotten token could be issued again

The ledger keeps 64 bits of each spent token's hash: 8 MB at the limit of a million. A Bloom filter would have no limit, but would refuse some new tokens.
Requiring a revision in each issue would also cover tokens that a restore forgets, but would break every program that issues credentials. That case remains.

## `status` said that no replica answered

It began 2,001 TLS handshakes at once on one thread, and gave each three seconds from that moment. It now has 64 questions out at a time, asks a doubtful
ledger again with 15 seconds, and tells a running process that is silent from one that is not running. With 2,001 connections spread over 18 real replicas
on a busy machine, one run each, the old survey heard 92 answers and the new one all 2,001, in 3.2 s.
