# First settlement

`first-settlement` is commit `a9e14cc2a0774b26f6f91a3d3225441d4f8daabe`. Later work is measured against it.

The bar was two runs with every check passing: about 15 ledgers with each replica in its own process, at 500 trades a second for a minute, with
six-deep routes and leaders killed; and the full network started, funded and settling on one machine.

Commit `eafb0e7` passed both first, but its tests did not all pass and it had no README, so it is not the one tagged.

| Commit | Run, on a busy 32-core machine | Faults | Of the ideal count | Settled a second | p50, p99 and worst wait |
|---|---|---|---|---|---|
| `eafb0e7` | `small --seed 116377890`, `--unpacked --faults 1` | 7 kills, 10 pauses | 100% | 475 | 104, 1,222 and 1,373 ms |
| `eafb0e7` | `full --seed 763232358 --rate 2000 --seconds 20`; started in 7 s, funded in 18 s | none | 100% | 1,869 | 149, 287 and 414 ms |
| `a9e14cc` | `small --seed 817742183`, `--unpacked --faults 77` | 12 kills, 4 pauses | 100% | 477 | 68, 1,242 and 1,400 ms |

The full network's runs at the tagged commit are in [speed](speed.md). The p99 under faults is one election. The rate is below the 500 offered
because one trade in 25 has a party that is short or absent.
