# Rejoining with a disk that may be old

*Figures other than the trial's were recorded at `6de7c12`.*

## The problem

Raft assumes that a disk keeps what it synced. A restored backup or a replaced machine breaks that, and nothing on the disk
shows it. In an earlier trial with a modelled handshake, 8,026 of 10,000 simulated runs rewrote committed history when such a
replica simply came back. So every start is treated as suspect; [the manual](../docs/internals/replication.md#rejoining) has the steps.

## Choices

**Session tokens, not connections.** An acknowledgement from before a wipe must not count after it. Dropping old
connections would do on TCP, but would put a safety rule in the server, where the simulator cannot see it. Numbering
incarnations needs a counter, which the lost disk held. Instead each peer issues a random token whenever it hears a new
random incarnation, and accepts only the newest token. A late greeting from a dead incarnation changes the token to one that
nobody holds, which is safe, and the next exchange repairs it.

**No votes at all until the log has reached every reported position.** The alternative lets the replica vote for any
candidate that is itself far enough on. That elects slightly sooner, but needs a second rule beside Raft's. Once the log has
reached the position, Raft's own comparison is enough. Without a leader the replica gets there by copying from a peer, and
taking any more up-to-date log is safe, because it holds every committed entry of the log that it replaces.

**Five replicas need more than three answers.** The trial's rule was a majority of the others. But if a write is on A, B and
C, and A and B lose their disks while C is slow, A hears from B, D and E and learns nothing of it. So a silent peer is
excused only when none of those that answered is itself rejoining. That left a gap that depended on timing, which [rounds](#no-assumption-about-time) later closed.

**Damage is an old disk.** Each log record names the position before it, and recovery takes an entry only if it continues the
log. Whatever is missing, the result is a log that some leader once had, so damage needs a warning and no repair protocol.

## Evidence

`RandomFaultsTest` strikes one group with power cuts, pauses, one-way partitions, loss, late duplicates, and wiped and
rolled-back disks. It passed 2,000 seeds for each group size (`-Dseeds=2000`). Twenty-two faults were then planted in the
module, one at a time, among them each step of the handshake. The module's tests caught 21. The miss was the spent vote, whose
test restarted with a disk that still held the vote; it now wipes the disk, and catches it.

## Three disks, two at a time

Seed 44033029, one in 100,000, lost a committed entry in a group of five. Its three holders each lost a disk within 0.9 s, but never all at once: the first had
recovered before the third was struck. The second was still rejoining. It kept the least position that each peer had reported, which for the first was from
before its recovery, and for the third from after its loss. So it voted without the entry. The ledger's parent held a message from that entry, and the ledger froze, as it should.

The least position is there so that a replica never waits for an entry that nobody has any more. The first fix started it afresh whenever a peer begins or ceases to vote. That alone would
miss a recovery that goes unseen between two reports, so rejoining peers also had to be heard at overlapping times. Those were times of arrival, so a late answer
could still hide an entry. A group of three tolerates only the rejoiner's own loss, and was not affected.

## No assumption about time

A group of five used to wait 1.5 s for a silent peer's candidacy or lead to lapse. `GroupOfFiveTest` showed what that allowed. A paused candidate kept a lost vote, and one term had
two leaders. A paused leader kept a lost acknowledgement, and told a client that a write on two disks was saved. A late answer let three replicas without a saved write elect a leader.

| Option | Verdict |
|---|---|
| Crash vectors: every vote and acknowledgement carries the sender's knowledge of each replica's incarnation | The idea that was kept. But vectors merge by order, so incarnations must be numbered, and a replica with no disk needs another quorum to learn its number. |
| Vectors of random incarnations, compared for equality | Two replicas that last heard different lives of a dead peer never agree. A late greeting can also put one's knowledge back. |
| One shared counter, raised at each restart | Unsafe: a peer that is behind raises it to a value that the lost disk had already used. |
| Raise the term whenever a peer is silent | Deposes a silent leader, but nobody knows which term a silent candidate has reached. It also costs an election. |
| Stamp only votes and acknowledgements | Drops fewer frames. But a dead replica's late request for a vote must be kept out too, or its successor inherits a vote that was won with a longer log. |
| Rounds and recounts | Chosen. The news is only "somebody has restarted", so it needs no order and no disk, and it travels in the greeting that sessions already had. |

Rounds also numbered the questions, which closed the gap of the late answer. The wait, the rule about whom the answering peers follow, the memory of a leader that was given up on,
the least position of each peer and the overlap of arrival times were all removed. In the test rig, a replica that restarts beside a dead peer now serves within 100 ms, where it took 2,032.
A test that demanded the wait went with it; the paused leader's test checks the harm itself.

The price is that a recount drops frames in flight. A leader therefore asks a follower again as soon as their session is back, or its writes would wait for a heartbeat. Groups of three do not recount,
because both peers must answer. A replaced machine may still be running, unlike a dead incarnation. It gets no fresh token, because a peer's card arrives before that peer's new round.

**Late greetings bred.** At first any greeting whose incarnation or round differed from the last one was news. Under reordering each late one caused a recount and eight more greetings,
which came late in their turn, and simulator seed 61011379 never ended. The tests, the model and the first 11,000 seeds had all passed. A replica now remembers the latest round of each incarnation that it has heard of,
and only what it has never heard is news. Forgetting an incarnation costs one more round and no safety.

The first model let all five replicas act, and passed 17 million states with two restarts before it ran out of memory. The two outside the counted majority can do no worse than always
to answer that they lack the fact, and without them the search needs no limit on restarts.

The code of `1af77bd`, just before its last rebase, passed these simulator seeds:

| Seeds | Shape |
|---|---|
| 61,300,001 to 61,310,000 | As shipped |
| 61,200,001 to 61,203,000 | Changed so that every group has five replicas |
| 61,100,001 to 61,103,000 | Every group has five, and every ledger is besieged at once |

Seven parts of the change were removed in turn, and the module's tests caught six. The miss was that a replaced machine's answer voids a whole set, which now has a test.
The change was meant to shrink the code, and added 55 lines.

## Four suspicions, judged by reading

None was reproduced.

| Suspicion | Judgement |
|---|---|
| A read error in a segment of the log refuses the start, though the peers are sound | True. The start changes nothing and the ledger goes on, and an empty disk brings the replica back. Taking the error for damage would write the newest segment again without that page, so a passing fault would become a loss |
| A segment that has grown can be cut at a batch's end unseen | Only the newest, since each other's length is in its successor. That is an old disk, which every start allows for |
| An append of 1 MiB outlasts the wait for a receipt on a slow link | A receipt now answers part of a frame too, so the connection stays |
| A link between ledgers has too many bytes in flight | At most 65,536 messages are unacknowledged, and silence brings a question, not a resend |
