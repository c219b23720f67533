# A meter for the plain trade

Fixes kept making the usual trade dearer, and nobody saw it until a release was timed. On the same trades at 24,000 a second, `daf203f` took 760 µs of CPU a trade and `6aef3980` took 910.
Times on a shared machine drift by 15% within a minute, which is more than any one fix costs. So CI counts, and does not time. [Benchmarks](../docs/reference/benchmarks.md#the-budget-of-a-plain-trade) has the commands.

## What is counted

1,000 funded trades between two institutions, each under a custodian and a bank of its own, after 1,000 that warm up. They come at 20 a second. At a high rate every beat has an entry anyway, so an extra timer or hop would not show in the entries.
The count goes on for two minutes after the last trade, so it includes the timers that a trade leaves behind. It therefore also includes what idle ledgers do in that time, and the costs of an entry are spread over few trades. **These are not a loaded node's bytes a trade.**

| Way to count allocation | Verdict |
|---|---|
| In the test's own JVM | Not tried. The optimising compiler removes allocations once it gets to a method, which depends on the cores |
| A JVM of its own with only the first compiler, one collector and a fixed heap | Chosen. It takes 7 s |

Eight runs gave the same 60 counts to the byte: on one, two and four cores, and with the JVM told that it had 32. So the budgets have no slack. All were on one Temurin 25. Another JDK may allocate otherwise, and the budgets must then be recorded again on the unchanged code.

## 0.5.0 and `3f4b1993`

Both were driven by the same meter. A trade, at one replica; an arrow goes from 0.5.0 to the later build.

| Pairing | Tier | Inputs | Entries | Allocated | Logged | Sent |
|---|---|---|---|---|---|---|
| name | institutions | 8.079 | 2.237 | 25,809 → 25,685 | 760.0 | 347.3 |
| name | hubs | 11.158 | 7.267 | 12,358 → 12,242 | 965.3 | 688.4 |
| name | cash-root | 4.072 | 3.993 | 6,991 → 6,927 | 359.6 | 273.9 |
| name | depository | 4.497 | 3.602 | 6,597 → 6,539 | 376.0 | 262.9 |
| ticket | institutions | 8.079 | 2.237 | 20,360 → 20,236 | 704.0 | 339.3 |
| ticket | hubs | 11.158 | 7.267 | 12,338 → 12,222 | 957.3 | 680.4 |
| ticket | cash-root | 4.066 | 3.991 | 6,985 → 6,922 | 359.5 | 273.9 |
| ticket | depository | 4.491 | 3.600 | 6,543 → 6,486 | 367.8 | 262.8 |
| no-id | institutions | 12.231 → 12.232 | 2.291 → 2.289 | 75,490 → 73,513 | 1,385.0 → 1,385.1 | 1,036.9 → 1,037.2 |
| no-id | hubs | 23.505 → 23.540 | 6.573 → 6.580 | 15,669 → 15,578 | 2,279.9 → 2,280.2 | 2,033.1 → 2,033.4 |
| no-id | cash-root | 4.136 → 4.143 | 3.273 → 3.272 | 6,518 → 6,452 | 333.8 | 272.1 → 272.2 |
| no-id | depository | 12.758 → 12.799 | 3.382 → 3.380 | 9,554 → 9,522 | 1,060.8 → 1,061.1 | 920.1 → 920.2 |

The fixes since 0.5.0 did not tax the plain trade. By name and by ticket, only allocation moved, and it fell. With no id, the other counts differ by 0.3% at most. We traced neither.

## What it has caught

- **A planted tax.** One needless `List.of(command)` for each command in `Applier` put all four tiers over their budgets for allocation by name, by 58 to 132 bytes a trade.
- **A real one, within minutes.** `27354037` made a method reference for every view of an instruction, which is 32 bytes a trade at the institutions. It is now made only for a held instruction, and the budget stayed.

## Racing two builds

`race` and `root-load` replace programs in `experiments/` that had stopped compiling. Each build has a class loader of its own, with this build's meter laid over it.

Two runs so far, of `medium` at 3,000 a second for 10 s, on four overloaded cores. Each cell is the second build's time over the first's.

| First build | Institutions | Hubs | Cash root | Depository |
|---|---|---|---|---|
| 0.5.0 | 0.96 | 0.87 | 0.83 | 0.85 |
| The same build | **2.19** | 0.95 | 0.94 | 0.89 |

**So the first row shows no gain.** Against 0.5.0 the outcomes and balances were the same, and the messages differed.
The race read the wall clock, so one long pause of the collector, or a wait for a core, fell on one build. That is our guess for the 2.19. The other cells suggest that the second build is favoured.
So the race changed in four ways at once, and we did not try them apart. It reads the thread's CPU time. It draws the order of each turn at random. It rehearses on other ledgers up to their deadlines, so that expiry is compiled too. And it times `eighth` at 8,000 a second to the last deadline, so that the trades that never settle count.

| A build against itself | Institutions | Hubs | Cash root | Depository | All, µs a trade |
|---|---|---|---|---|---|
| Four cores to itself | 1.00 | 1.00 | 1.00 | 1.00 | 96 |
| The same cores, shared with a compiler | 1.01 | 1.02 | 1.01 | 0.99 | 145 |

A run takes 80 to 100 s. The times still move by half with the machine, so only the ratios count.

`full-hot` puts one account in half of the trades, so `full-dominant` and `full-leap` were added for an institution in a third of them.

## Verdicts on raised budgets

### Link level 3 and the lock's code

A model that wrote none of these changes judged them. It matched each rise to the bytes of a message, and did not take the changes out one at a time. Figures are for a trade, at one replica.

| Rise | Cause | Verdict |
|---|---|---|
| By name and by ticket: institutions send 8 more bytes, and hubs log them | Each of the two locks bears [its instruction's code](bugs/first-claim-takes-legs.md) | Needed. It mends a wrong answer, and only the parent can give it back after a loss |
| By name and by ticket: hubs send 16 more bytes, and institutions log them | Each of the two SETTLEDs of cash bears [the root's seal](root-seal.md) | Needed. It mends a wrong answer, and either party may be the only witness left |
| By ticket: 8 more bytes are sent by institutions and hubs, and logged by hubs and the depository | The lock of shares bears [the seller's tag](the-sellers-tag.md). A link now offers its level at its first use, where it had waited for a seller by name | Accepted. A sealed RESTATED needs level 3 on any link, and that includes level 2. Without the tag, a hop could tell tickets from names. Any route with a seller by name paid this already |
| With no id: 0.028 more entries at institutions, and 0.106 at the depository | Probably the timer on which a channel gathers its bodies | Accepted. Hubs and the cash root lose 0.123, and inputs fall by 22% at institutions and 43% at the depository |
| By ticket: each root has 0.004 more inputs, 0.003 more entries, and under 0.2 more bytes. Institutions log 0.3 to 0.4 bytes more than the rows above explain, and hubs send 0.04 more | Not traced | Accepted. None is above 0.1%, or can be a cost of each trade |

Allocation fell in every tier, by 15% to 35%. Those budgets, and the others with no id, are to be lowered.

### An earlier PING

A model that did not write [the change](one-lag-for-all.md) judged it by reading. In 1,000 trades a tier has at most 6 more inputs, 4 more entries and 163 more bytes logged, all under 0.2%.
Accepted. An institution pays it only when its last `PONG` is old, so it is no cost of each trade, and without it the modelled cold start loses accepted trades.
