# Changes that wake nobody

A feed looks at the instructions that an entry has touched. Two parts of a view depend on more than the instruction's own row: whether one that waits for its counterparty is short, and an unmatched one's nearest mismatch. Testers showed that neither was always told.

| Option | Verdict |
|---|---|
| Wake the instruction | To withdraw its request would show outsiders which trades share an account |
| Index waiting instructions by account and amount, and touch those that a posting crosses | Exact and prompt. But one move can cross 100,000 of a dealer's sales, so it needs pacing and stored state too, and it does nothing for mismatches |
| Raise the limit of 16 touches for an allegement | Any limit has a next one, and a counterparty would choose how long an entry takes |
| **After any posting or allegement, walk all open instructions slowly** | Chosen. One flag and one of the table's existing sweeps serve both |

The walk takes 500 rows every 100 ms, and touches only those two kinds, for clients that have a feed. A ledger with no feed pays one test for each posting. One with 100,000 open instructions may tell such a change 20 to 40 s late, and a shortage that ends within a walk is never told. The pace was chosen to keep a step short, and has not been measured under load.
