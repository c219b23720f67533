# Two seeds fail

**Open.** At `422dd3ca`, two of the seeds 500001 to 502000 fail. The first is fixed, as [rebuild-books-trade-twice](rebuild-books-trade-twice.md). The second has not been examined, and has no test.

| Seed | What the judge saw |
|---|---|
| 500410 | Long after a disaster, two rebuilt custodians serve, and each has raised `OMNIBUS_MISMATCH` 25 times |
| 501995 | A trade that was funded and in good time expired for both parties |

`./tidewater simulate --seeds 500410-500410` replays one on that commit.
