# `leave` could not be finished after a loss at the new ledger

**Found by** testers' scripts, `runbooks/leave-stuck-after-loss` and `operators2/leave-stuck-on-lost-approvals`.

**How it showed.** The new ledger was rebuilt from before the move, and a desk had sold shares there since. `leave` failed with `in_suspense` for good. In the second script the last step had waited for approval in the backup, and each run then said that it had spread positions, and spread none.

**Cause.** A debit in suspense refuses fresh reads of its asset. It waited for shares that only `leave` could bring, and `leave` needed a fresh statement of the transit account. In the second case, a repeat of a lost move was answered with no error.

**Fix.** When that statement is refused for suspense, `leave` reads it as it stands. An old one can only make it repeat a move, which acts once, or stop. Letting the fresh read pass once each debit has an owner would not do: a debit that nobody claims cannot be allocated to an empty account.
A repeat of a lost move is now refused, so `leave` goes on to its next reference.

**Cost.** None.

**Test.** `LeavingTest.positionsReachTheirAccountsThoughADebitIsInSuspense`.
