# An operator's old script acts after a loss

**Found by** our own reading, when [epochs](../epochs.md) were added.

**How it showed.** A script with `resume` or `credential issue` was run again with a profile from before a loss, and acted. It could end a drain, or give a revoked name a token, however long after the loss.

**Cause.** The steps after a loss use the operator's old profile, so every procedure took up the books' epoch by itself.

**Fix.** A command that could undo a later decision takes up the epoch only while those steps are under way: until the ledger's alarms are cleared and any cards are confirmed. Turning four eyes or totals off is no step, and never does. Commands that restrict or make room still work at any time, since a revocation must not wait for a new profile.

**What is left.** While the steps are under way, an old script's `resume`, `credential issue`, `counterparty add`, `clear-alarms` or `confirm` still acts. The runbook has the operator type those very lines with the same profile. The two send the same bytes, so neither the command nor the ledger can refuse one and take the other. Only a runbook that begins with a new profile would end that, and every procedure that was written from the manual of 0.6.0 would then fail in the middle of a disaster.

**Cost.** After a loss, an operator needs a new profile for some commands. They make one more read when the profile is old.

**Test.** `RebuildRunbookTest.anOldBackupIsRebuiltAndItsSuspenseClaimedOrAllocated`.

## What a second reading found

The argument from equal bytes holds only during the steps, yet `clear-alarms`, `suspense`, `correct` and `confirm` took an old profile months later. They now follow the same rule as `resume`.

A tester's script, `console3/old-drain-reopens-old-profile`, showed that the window did not stay shut. `Condition.mendsLoss` took any drain for the loss's own, until `--postings-days` had been given. It no longer looks at the drain. An operator who has no cards, and clears the alarms before resuming, now needs a new profile to resume. The same test covers a later drain, and `clear-alarms`.
