# `leave` did not look at the new ledger's room

**Found by** a review of the code.

**How it showed.** `--dry-run` passed whatever the new ledger's limits were. Its memory could then run out after the assets had left, with positions in transit where nobody can trade them.

**Cause.** Nothing compared the move with the limits.

**Fix.** `condition` shows how much of each limit is used. Before it gathers anything, and in a dry run, `leave` adds the accounts and holdings that would arrive, by the sizes that `provision --size` uses. It names the raise that is needed. It reserves nothing, so other work can still fill the ledger meanwhile.

**Cost.** One read of the new ledger's balances. It is not fresh, so no parent hears of it.

**Test.** `LeavingTest.itDoesNotBeginUnlessTheNewLedgerHasRoom`.
