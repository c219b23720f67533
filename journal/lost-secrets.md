# Lost secrets

**Problem.** A middle ledger learns the secret, the neighbour that told it goes away, and it crashes. In a textbook ladder it has
paid downstream by then, so a lost secret is lost money. Here it has paid nothing, but a lost claim would still fail a good trade.

**Options.**

1. *Ask the neighbour again.* Not built: the neighbour may be gone, which is the case that matters.
2. *Store the secret, and have the leader pass it on from memory.* This is what any design amounts to if the duty to send is not itself saved.
   It is built as the planted bug `snapshot-loses-the-outbox`, and the simulator caught it on its third seed, as a trade that never ended.
3. *Make the outbox part of the replicated state.* The secret and the duty to pass it on are one log entry. There is no recovery code for secrets.

**Chosen: 3.** On real processes all 39 trials pass: 1.1 to 1.3 s to settle after a leader is killed, which is just the election, and 1.6 to 2.0 s
after all three replicas are killed, against a cut-off of 10 s.

**What failed.** The scenario's first run passed 26 trials in 32 to 149 ms each, far quicker than an election. The proxy that stood for a cut
link had kept the dead leader's CLAIM, and delivered it when the link was mended, so nothing had been recovered from any log. The first
"stay down" trial gave this away by settling. The scenario now hangs up those connections after the crash. A fault test needs a case that must
*not* succeed.
