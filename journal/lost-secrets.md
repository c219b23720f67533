# Lost secrets

*Figures were recorded at `4cb4e4e`.*

**Problem.** A middle ledger learns the secret, the neighbour that told it goes away, and it crashes. In a textbook ladder it has
paid downstream by then, so a lost secret is lost money. Here it has paid nothing, but a lost claim would still fail a good trade.

**Options.**

1. *Ask the neighbour again.* Not built: the neighbour may be gone, which is the case that matters.
2. *Store the secret, and have the leader pass it on from memory.* This is what any design amounts to if the duty to send is not itself saved.
   It is built as the planted bug `snapshot-loses-the-outbox`, and the simulator catches it within a few seeds, as a trade that never ended.
3. *Make the outbox part of the replicated state.* The secret and the duty to pass it on are one log entry. There is no recovery code for secrets.

**Chosen: 3.** On real processes all 39 trials pass. After a leader is killed the trade waits only for the election, and after all
three replicas are killed it still settles well inside its cut-off. [The manual](../docs/internals/chaos.md#lost-secrets) has the steps.

**What failed.** The scenario's first run passed 26 trials in 32 to 149 ms each, far quicker than an election. The proxy that stood for a cut
link had kept the dead leader's CLAIM, and delivered it when the link was mended, so nothing had been recovered from any log. The first
"stay down" trial gave this away by settling. The scenario now hangs up those connections after the crash. A fault test needs a case that must
*not* succeed.

**Times in 0.1.0.** Time from the crash to the far party's outcome, in one run on four cores of a busy 32-core machine at commit `2110c82`. All 39 trials passed.

| Victim, and how it learns the secret | Leader killed | All replicas killed and restarted | All down past the cut-off |
|---|---|---|---|
| Each of four banks, from a trade's CLAIM | settled, 0.13–0.19 s | settled, 1.6–1.7 s | both legs refunded |
| Each of four custodians, from a free-of-payment CLAIM | settled, 0.11–0.15 s | settled, 1.5–1.7 s | refunded |
| The depository and each of four custodians, from SETTLED | settled, 0.12–0.16 s | settled, 2.5–3.0 s | settled on its return: the decision was already made |
