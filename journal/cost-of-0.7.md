# What the fixes of 0.7.0 cost

## A plain trade

The fixes that add work to a plain trade are that [outcomes wait for a witness](outcomes-wait.md), and that [market claims](market-claims.md) are judged as a trade ends.

```sh
./tidewater workload full work/full --seed 7101 --rate 5000 --seconds 40
TIDEWATER_JAVA_OPTS=-Xmx16g ./tidewater bench --workload work/full --out work/result --by-name --faults 7102
```

The two builds took turns on an idle virtual machine with 32 AMD EPYC cores. Each run settled 100% of the ideal count, and passed every check.

| Build | p50, ms | p99, ms | Worst, ms | The nodes' CPU a trade, ms |
|---|---|---|---|---|
| 0.6.0, `57aff34f9` | 161; 173; 164 | 741; 543; 558 | 1,229; 1,135; 1,473 | 3.93; 3.96; 3.94 |
| `cd99fa2d4` | 158; 164; 151 | 562; 525; 514 | 1,289; 1,282; 1,231 | 3.88; 3.94; 3.84 |

No cost shows at this rate. The workload has no dividend, no payment and no client that follows changes, so it does not measure the wait of a transfer or [the recheck of a feed](feed-recheck.md). No higher rate was run.

## Later fixes

These came after `cd99fa2d4`, so the table above does not include them. Each page has the measurements.

| Fix | What it costs |
|---|---|
| [Old books decide nothing](bugs/unproved-books-refund.md#cost) | After a whole ledger restarts, the locks that it decides stay until its parents or the other root answer. One test of a flag for each message at a venue, and a section in snapshots |
| [Payouts after a loss](bugs/lost-move-is-forgotten-after-a-month.md#cost), and [after a lost extension](bugs/lost-extension-pays-the-seller.md#cost) | One `confirm` for each security however much later, and one for each unrecorded action at a cut-off. A section in snapshots |
| [A claim's accounts are approved](bugs/claim-changes-approved-accounts.md#cost) | One approval for each such claim, while its legs stay in suspense |
| [No amendment undoes a reallocation](bugs/console-amend-undoes-reallocation.md#cost) | A file can no longer change reallocated accounts by an amendment, nor [a reallocated block's totals](bugs/reallocated-block-cannot-be-amended.md). `amend` needs an upgraded ledger |
| [Opening positions of 0.6.0](bugs/opening-position-is-booked-twice.md#cost) | One look-up for each client, for each opening position of an account that has been used |
| [Old profiles stay out](bugs/old-procedure-acts-after-loss.md) | After a loss, more of an operator's commands need a new profile |
| [`upgrade` spares the keeper](bugs/upgrade-waits-for-absent-parent.md#cost) | With a ledger down it waits 20 s, and must be run again |
| [Followers leave a slow leader](bad-leaders.md#what-it-costs) | An election in place of a hand-over, and one bit in each append |
| [A starved leader hands over to its only follower](bad-leaders.md#what-it-gained) | On full cores **more accepted trades expired**: 200 of 5,785, against none of 4,412 when it stayed |
| [One lag for all ledgers](one-lag-for-all.md#the-cost) | One to three more `PING`s in a thousand trades, a marked `PONG` and five more constants. A child learns whether a link above is busy. Its [one run on real processes](one-lag-for-all.md#on-real-processes) settled far less than the old build's, on a busier machine |
| [One hint for each guess](one-hint.md) | One stored bit. Up to 13 more near misses expired in a modelled overload, where 61 to 487 had |
| [Longer beats on a crowded machine](the-fixed-cost.md) | With distant followers, a typical trade waits about 50 ms longer, for 13% to 20% less processor time. A silent leader is suspected up to 65 ms later |
| [The client doubts its leader later](the-fixed-cost.md#a-client-that-doubts-its-leader) | After slow answers, a client with no subscription leaves a paused leader up to 200 ms later |
| [A fixed heap](bugs/root-stops-while-its-heap-grows.md#cost) | A busy process starts later, by up to 5 s of one core for each gigabyte |
| [Packed heaps keep less free](bugs/heap-grows-in-a-pause.md#cost) | 231 pauses against 199 in one auction, though for 13% less time in all |
| [A crashed keeper is sent less](bugs/crashed-keeper-is-sent-everything.md#cost) | Leaders hold entries for an absent keeper for 20 s in place of 10, and each base takes one more sync. A crash [no longer replaces damaged files](bugs/crashed-keeper-keeps-damage.md) |
