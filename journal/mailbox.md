# Carrying notes between counterparties

## The problem

Matching by name needs an ordered, exactly-once channel between two ledgers that are not neighbours. No hop may name either, a rebuilt hub loses what it held,
and 600 institutions that load one directory make 180,000 pairs. [The manual](../docs/internals/notes.md) has the design. The options below were argued, and only the chosen ones were built.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| First contact | One door for each card: 360,000 boxes at the depository, 23 MB | A door derived from the public key names its owner to anybody with the directory. A broadcast costs 600 deliveries a call. Setting every pair up at once multiplies the boxes by five |
| Addresses | Eight random bytes, each given out by itself. A grant holds 15 | Blocks from a seed go to one pair, so they must be interleaved. Sixteen bytes would halve a grant, and a collision costs only a resend |
| Room at a hub | The child with the most loses its newest box, at each level | A quota divided at each level leaves about 24 boxes below 40 custodians and three levels of 16 children. Thresholds with no eviction let a few floods fill the root |
| Stale boxes | Shut when a link is reopened | Expiry needs renewals, which wake every idle ledger |
| The seal | A keyed hash as a synthetic IV, then a key stream. It was [HMAC and AES-CTR at first](cheaper-names.md) | The JDK has no AES-GCM-SIV, and a restored ledger would repeat a GCM nonce |
| Rotation | One channel with several keys | A channel for each key loses the order of notes across a rotation |

## What was easy to get wrong

- Doors opened in the directory's order would tell the depository whom each is for. They wait until no card has come for 250 ms, and go in order of address.
- A hop can keep a call and send it again, since the door stays. So a call gives only boxes, [unless it is a pair's first](cheaper-names.md#a-call-that-carries-a-body), and epochs are believed only from a box that takes one note.
- Two calls can cross. If each side then shut the boxes that its own call gave, neither answer would arrive.
- A door that a call used up could be [lost for good](bugs/swallowed-call-shuts-door.md). Doors now stay open.

`model/mailbox.pml` has eight searches that hold, and each of nine rules gives a fault when it is removed. Hops' tables and keys are not modelled.
Its first bound on retries counted them across acknowledgements, and failed on a run that was making progress. It now counts from the last acknowledgement.
That run also showed that one repeated call can cost a pair its whole retry schedule, about 30 s.

## What notes show

`scenario timing-leak` gives the parent the times of the firm's notes. They do not point to the credit that funded a desk, because no note depends on funds.
They do [show lateness](bugs/notes-show-lateness.md), as any match that does not wait for funds must.

## Room for boxes

The depository has room for 4,194,304 boxes and each level below for half as many, within an eighth of a ledger's memory.
When room is short, the child with the most boxes loses its newest, so each can always have an equal share. One child's boxes may fill a quarter of the link to the parent, and its notes an eighth.

An institution keeps 256 spare boxes, or up to 2,048 when it is busy, with random addresses. It opens them at random moments and gives them out in random order, so their addresses and their order show no pair.

## The channel's numbers

A counterparty that has never written costs one box, its **door**, whose address follows from the pair key. A door stays open, and takes four notes a second at most. The first note **calls** at the door with the first offer, and four boxes for the answer.
From then on each side keeps the other at four boxes, and up to 255 more while it has a backlog. At most 1,024 notes wait for one counterparty.

Notes are numbered and acknowledged inside the seal. A sender that hears nothing sends them again after about 4 and 12 s, and calls again after about 30 s. Each wait is longer while links queue. A call is repeated at least every 20 s.
A ledger that is rebuilt, or revokes a card, starts a new **epoch**, and both sides say again all that is open. [`mailbox.pml`](../docs/internals/model.md) searches these rules.
