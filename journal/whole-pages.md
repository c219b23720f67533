# Whole pages

## The problem

Batches of the log lay end to end, so one write rewrote a 4 KiB page that held up to 19 synced batches, on both holders at once. Zeroing that page on
the two lost an acknowledged move. And any bad tail passed for a torn write, so one flipped bit, one replica down and a truthful `vouch` lost another in silence.
The simulator had missed both: it tore only the bytes of the write itself, and never vouched.

## Options

These were weighed on paper, and only the last was built.

| Option | Cost | Why not |
|---|---|---|
| Two tail pages, written in turn | One page a sync, and a dense log | It still overwrites a page that once held synced data, so safety rests on the order of two writes. Recovery must sort out duplicates |
| A commit mark after each batch, with a second sync | Twice the syncs | It is the only way to tell rot from a tear, but a sync is most of a commit |
| Each batch twice | Twice the bytes | Two neighbouring pages often fail together |
| Mending one bit by its checksum | None | It mends only the example, and would accept about one torn page in 130,000 |
| Aligned batches, with one checksum each | Padding | In a reused file, a scrambled page looks like the middle of an old batch |
| **Aligned batches, a checksum on every page, and spares filled with sound blank pages** | Padding, and 20 bytes a page | |

The kernel wrote whole pages already, so the disk is given no more than before: a batch that crossed a boundary took two pages, and now may take one.
What grows is the log's length. A batch of 200 bytes takes 4 KiB, so a host with small batches snapshots sooner: after about 30,000 syncs, by default.
`host_logged_bytes_total` now counts the padding.

## What a start can know

| After the last good batch | Meaning |
|---|---|
| A sound page that is blank or from an earlier use, before the batch is whole | The write never ended, so nothing rested on it |
| A bad page, zeros included, or a file that is too short | A tear or rot. Nothing on this disk can tell which |

In the second case the replica doubts its disk. That costs nothing while its peers answer, since every start asks them anyway. It only bars a vouch.
The doubt is logged in each new segment, because compaction may delete the damaged one before the peer returns. There is no flag to override it:
starting the missing replica with an empty disk already does that, and is plainly the acceptance of a loss.

## On the way

- Pages of history under 4 KiB shared a disk page too. Each now has its own; the default of 16 KiB is unchanged.
- More frequent rolls made a test of one slow sync lose its leader, because a roll is a second sync in the same turn. A roll now waits for a slow disk, up to twice the segment's size.
- A replica that held what a vouch had lost refused the leader's entries for ever, as fast as they came. It could have taken a copy, but its disk is the only
  record of acknowledged writes. So it stops as diverged, once a leader's entry or a copy's term ends contradict what it has applied.
- Checks that search a log for a secret or a reference must skip the trailers, or they miss about one in a hundred.
