# One rule for a start

## The problem

Four classes each judged a start from a part of the evidence, and each remembered its conclusion in a flag. A tester found four bugs in the gaps:
[a silent loss](bugs/survivor-trusts-broken-run.md), [another](bugs/rollback-with-keeper-unnoticed.md), [right disks that halted](bugs/last-disks-stay-halted.md) and [a vouch for empty disks](bugs/vouch-takes-empty-disks.md).

The hard part is that a start destroys its own evidence. Once a replica has loaded a run or copied a peer, its disk looks right.

## The design

`StartRule.decide` is a pure function from disks, marks, the keeper's answer and a vouch to one verdict: wait, close, save, load, halt, join or refuse. A replica asks it afresh until it votes.
Before anything is loaded or copied, every replica saves the **losses** that any has found. The next leader passes them to `StartRule.whyToHalt`, and logs the result with its term.

A neighbour's word needs a leader, and may come at any later time. `StartRule.weigh` judges all three kinds: the referee's tag, a parent's [bookmark](bookmarks.md) and a link's positions. `EveryWordTest` enumerates them. Its callers only ask, and log what it finds.

## Where a loss is kept

Only the first and the last were built. The model has the first, third and fourth as rules that can be removed.

| Option | Verdict |
|---|---|
| A flag at the keeper | It is true of a run and not of disks, so right disks halt |
| Halt before loading, and keep nothing | An accepted loss must be kept anyway. `recover` would also have no books to show |
| In memory | A restart after the load forgets it |
| On the disk of the replica that found it | A survivor never asks the keeper, and may be elected |
| **On every disk, by way of greetings** | Chosen. It costs one record, and two or three rounds of greetings after a loss |

A saved loss is never erased. It names a term, and the books name the last term whose leader has answered. Every start of a whole group logs that, so a disk that was tried and set aside cannot halt the ledger when it returns.

## Tags while covered

| Option | Verdict |
|---|---|
| An alarm whenever covered books find their run broken | Every power cut would raise it |
| A tag after each piece of work | The referee would see when its child does local work |
| A tag that hides the log's position, so that an idle ledger logs nothing | A tag has 49 free bits, too few for a position and for telling histories apart |
| **A logged tag every 5 s** | Chosen. A leader asked its referee that often already |

## What went wrong on the way

- A leader's first entry turned books from a backup into serving ones, since any entry but the restore's own means that they only lagged. `LostControlsTest` caught it, and no older test did.
- A replica that had just found the run damaged took it for no witness, though a peer had since loaded all of it, and halted sound books.
- We meant to count damaged disks as lost. A power cut can tear the end of every log, so that would have halted right disks.
- The model first passed without the check of marks, because its excuse for an untraceable rollback was too wide.

## What it costs

More starts wait for an operator. One disk of three no longer serves by itself unless the run is whole or the ledger was uncovered, and at the cash root it must also lack nothing.
