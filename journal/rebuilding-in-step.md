# Rebuilding in step

## The problem

A rebuild heard every neighbour out, kept all that they said on the heap and in its snapshots, and only then booked it. Each settlement is said twice, by the parent and by a child, and takes about 1.1 KiB. A custodian with the smallest heap, 128 MiB, had room for about 100,000. At the network's target rate that is a few seconds' work.

A hub needs both words. The parent's names the child and the amount. The child's gives the position on its own link, without which that child could never be rebuilt from this hub.

## The design

Both links carry a child's settlements in the same order, so the two testimonies can be merged like sorted files. `EarlyBooking` takes each child's next settlement, and books the one that comes first on the link above. It then forgets it, and moves the position from which both witnesses are asked. The books stand as if the backup had been later, and the rest of the rebuild is unchanged.

| Question | Answer |
|---|---|
| What stops one witness from running ahead? | Only those that the merge waits for are asked for another page. `condition` shows just those as unheard |
| A witness starts again, or a leader changes | It is asked from the new position, and anything older is dropped |
| Is that safe if its journal is out of order? | A ledger that has lost work books some legs when they are claimed. So each page says up to which position it is complete, at link level 3. Such a witness reads its journal twice to know |
| A root | The same, with the other root as the link above. A transfer needs no word from there. Both sides are forgotten together |
| A child repeats what a root has forgotten | The root asks its own journal about every cut-off that it may have forgotten |
| A child is silent | A root waits for it, as before, but now with bounded evidence. A hub goes on after 5 s without that child alone, until its settlements fill the room of the EXPECTs. It then waits for the child or for an operator |
| The parent is lost too | It needs this ledger's answer first, so the merge ends and all children are heard out |
| An institution | Not merged. Its legs wait in suspense for their claims, so nothing could be forgotten. And a parent that was lost in turn would see which postings were funds' |

The first pages hold 4, 8 and 16 items, and so on up to 2,000. That spares the cold code a long first entry. It also means that the simulator's small losses take the same path as a large one.

The model needed no change. It already lets a hub book on its parent's word before it hears the child, and the cash root on a seal before all have answered.

## Figures

`experiments/large-rebuild` settles transfers among 16 clients of one custodian, with a quarter of all sides at the busiest. The ledgers are real, with their pages in files, and have no log or sockets. The rebuild runs in a JVM of its own, on a shared AMD EPYC beside other work, once for each row.

| Settlements | Testimony | Heap | Result |
|---|---|---|---|
| 2 million | Heard out first, as at level 2 | 128 MiB, 1 GiB and 2 GiB | Out of memory each time. About 940,000 items held 531 MiB |
| 2 million | In step | 256 MiB | 27 s. At most 29 MiB were live, and the largest snapshot was 2.6 MiB |
| 20 million | In step | 128 MiB | 279 s. At most 29 MiB were live, and the largest snapshot was 2.8 MiB |

The 20,146 entries of the last row took 10 ms at the median, 51 ms at the p99 and 194 ms at most. The rebuilt journal had every posting of the lost one, in the same order, with the same balances and positions. The witnesses took 39 s in all to read theirs.

On real processes, the `tiny` network ran with three replicas of each ledger and its keepers on four shared cores. Its custodian went back to a backup from before 773,604 settlements, and was rebuilt in 46 s under one leader. Both ends of every link agreed. No collection left more than 126 MiB, and no full one was needed. Twenty million were not tried on real processes, for want of disk and time.

The heap follows the number of neighbours, at about one page each. The time goes to sorted maps, at 10 to 14 µs a settlement. We did not tune it.

## Other designs

| Option | Why not |
|---|---|
| Trust that a journal is in order, with no new item | An institution that was rebuilt breaks it, and a settlement would be dropped. `aWitnessWhoseJournalIsOutOfOrderClaimsNoPositionTooSoon` fails so |
| Write the testimony to the ledger's pages, and merge at the end | It would also bound an excused child and a neighbour on 0.5.0. But it needs a new series in snapshots, backups and keepers, and testimony that is given from it. Not built |
| The leader merges, and logs only the result | It halves the log. But the rules of agreement would exist twice, and one copy outside the state machine. Not built |
| Ask every witness for one range of cut-offs at a time | A journal is not in the order of cut-offs, so each range would read it again. Not built |

## What is left

[Some evidence](bugs/rebuild-is-one-entry.md) still stays on the heap, above all an institution's.
