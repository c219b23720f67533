# Rejoining with a disk that may be old

*Figures other than the trial's were recorded at `6de7c12`.*

## The problem

Raft assumes that a disk keeps what it synced. A restored backup or a replaced machine breaks that, and nothing on the disk
shows it. In an earlier trial with a modelled handshake, 8,026 of 10,000 simulated runs rewrote committed history when such a
replica simply came back. So every start is treated as suspect; [the manual](../docs/replication.md#rejoining) has the steps.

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
excused only when none of those that answered is itself rejoining. A gap that depends on timing remains, and the manual states it.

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

The least position is there so that a replica never waits for an entry that nobody has any more. It now starts afresh whenever a peer begins or ceases to vote. That alone would
miss a recovery that goes unseen between two reports, so rejoining peers must also have been heard at overlapping times. Those are times of arrival, which leaves a
[limit](../docs/replication.md#rejoining); numbering the questions would close it. A group of three tolerates only the rejoiner's own loss, and is unchanged.
