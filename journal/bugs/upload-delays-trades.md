# An upload delays its ledger's other trades

## How it showed

One trade at a time was made by ticket, beside an upload of 100,000 sese.023 sales, on a machine that was short of processor time. Each row is one upload.

| Build | The sales were due | Other trades: median before, median during, longest | Answers of 429 |
|---|---|---|---|
| [The first](../iso-link.md#an-upload-of-100000-messages) | | 294 ms, 399 ms, 9.2 s | 24 |
| `b206a44f4` | In two days | 333 ms, 348 ms, 3.7 s | 0 |
| `b206a44f4` | That day | 921 ms, 717 ms, 3.1 s | 0 |

The last two shared five cores with three other networks, so they show only that the wait is still there. In the first of them a sale was taken after up to 1.5 s, while its purchase at the other ledger took at most 0.2 s.

## Cause

This is from reading and from the test. The real runs were not traced, and their outcomes were slow too, which it does not explain.

An upload keeps four batches of 500 rows at the leader. The leader takes batches in order, and a slow host has room for one or two in an entry. So a lone request waits for all four, and is refused once it has waited 2 s. A small batch passes only the large ones of *other* ledgers.

## Ways to mend it

| Option | Verdict |
|---|---|
| Let a small batch pass in `Intake` | A replica's batches must commit in order, so it would help only clients of the other replicas |
| Have an upload keep fewer batches under way while its answers are slow | The likely mend. It is not built, since its cost to a distant leader's uploads needs timing on a quiet machine |

## Test

Two cases of `BehindAFileTest` are expected to fail: the wait, and the refusal.
