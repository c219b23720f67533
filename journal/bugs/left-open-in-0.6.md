# Faults that were noted with the epoch and the new files

Each is open, and none has a test yet.

| Fault | How it is known | Cause | A way to mend it |
|---|---|---|---|
| A counterparty on 0.5.0 stays matched | Seen. Its cancel was not tried | That release heeds a denial only after its own cancel | None but its upgrade |
| A large upload holds up its ledger's other trades | Seen once: 9.2 s, beside 100,000 messages on four loaded cores, before notes went by deadline | Not traced | |

Smaller ones:

- A rejected or unapproved instruction whose counterparty is revoked does not say that it cannot be released.
- Commands for an operator's procedures read the epoch when they start, so a script of those that is run again after a loss still acts.
- Under `parent_unheard`, `health` and `status` give the reason but no command. `next-step` gives it.
- While two replicas probe beside a dead one, `next-step` does not offer the vouch that `status` and `health` do.
