# `leave` overlooked a pool that was waiting

**Found by** a tester's script, `runbooks/leave-overlooks-waiting-pool`.

**How it showed.** `leave` exited 0 while a message of an incomplete pool was pending at the old ledger.

**Cause.** It asked `instructions`, which lists a pool only once that is a block.

**Fix.** It also reads `pending`, before it begins and before it exits 0.

**Cost.** One more read each time.

**Test.** `LeaveTest.itDoesNotBeginUnlessAllIsQuiet`.
