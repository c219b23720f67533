# Checking work and heap

Fixed cases had shown that paces count a block's weight, and that the memory limit covers the heap. Neither would notice a path that its author had not thought of.

## Work

Time and allocated bytes differ from run to run, so a seed could not replay them. Messages and postings miss a scan that changes nothing. So the book counts every look at an account, and the simulator bounds the most that one entry causes, with its timers, at 330,000. The figures below are from when it bounded one command or message.

| A hundred blocks of 1,000 allocations | Most looks | With paces that ignore weight |
|---|---|---|
| Funded by one credit, at priority 0; at 5 | 67,000; 77,000 | 608,000; 708,000 |
| Opened by a date, with the buyers in the opposite order | 54,000 | 499,000 |
| Internal, with plain dated buyers | 130,000, after [a fix](bugs/internal-blocks-hold-loop.md) | 1,302,000 |

The end of a stall took only 100,000 looks even without weights, so `BoundedWorkTest` checks that one by counting starts.

An entry may have a thousand inputs, and each may name a different large block. So the leader now [weighs them](bugs/small-inputs-name-large-blocks.md), and those crowds take at most 160,000 looks in an entry.

Expiries that fall due during a gap in the log [were not bounded](bugs/expiries-after-a-gap.md): a full ledger's took one entry of about 2 s.

## Heap

`MeasuredHeapTest` fills a ledger to its limit with a seed's own mix of deep holdings, blocks, priorities, dates and holds, and weighs a restored copy. It then funds everything and weighs it again. The copy may take 125% of its count.

| | Heap, as a share of the count |
|---|---|
| Six seeds, full and then funded | 49% to 77% |
| The same with liens free and instructions at half price | 60% to 134%, so one seed fails |
| A root that remembers 40,000 attempts | 80% |
| The same with attempts free | 70 times |

The random mixes found nothing. The tightest case is still the fixed one of deep holdings, at 110%.
