# Faults that were noted with the epoch and the new files

Two have pages and tests of their own: [a counterparty on 0.5.0 stays matched](old-counterparty-stays-matched.md), and [an upload delays trades](upload-delays-trades.md). These smaller ones have no test:

- A rejected or unapproved instruction whose counterparty is revoked does not say that it cannot be released.
- Commands for an operator's procedures read the epoch when they start, so a script of those that is run again after a loss still acts.
- Under `parent_unheard`, `health` and `status` give the reason but no command. `next-step` gives it.
- While two replicas probe beside a dead one, `next-step` does not offer the vouch that `status` and `health` do.
