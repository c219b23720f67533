# Faults that were noted with the epoch and the new files

Two have pages and tests of their own: [a counterparty on 0.5.0 stays matched](old-counterparty-stays-matched.md), and [an upload delays trades](upload-delays-trades.md). So has [an operator's old script](old-procedure-acts-after-loss.md).

One is open, and has no test: a rejected or unapproved instruction whose counterparty is revoked does not say that it cannot be released.

Two messages lacked advice, and now have it:

- Under `parent_unheard`, `health` and `status` gave the reason but no command. They now name `next-step`.
- While two replicas probed beside a dead one, `next-step` did not offer the vouch that `status` did. `OutageTest.twoReplicasThatProbeBesideADeadOneAreOfferedAVouch` shows it.
