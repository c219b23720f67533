# Three seeds that fail after a loss

Of seeds 9800001 to 9802000, 1,997 pass at `0551c0a7`. These three fail. None is traced, and none has a test of its own. `./tidewater simulate --seeds N` replays each at that commit.

| Seed | What the oracle says |
|---|---|
| 9801113 | After a disaster, a sub-fund raised `LEGS_DIFFER`. That may be a trade with one leg, so take it first |
| 9800817 | A custodian lost nothing, but has a new epoch |
| 9800273 | Internal trades that were instructed anew do not settle. They wait for their other side |
