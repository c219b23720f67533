# The rigs apart from the node

In 0.1.0 one jar held the node and everything that tests it. The simulator, the harness, `bench`, `chaos` and the scenarios were
about three tenths of the project's own code in the program that holds people's money, and `provision`, `up` and `demo` imported the harness.

## What was done

| Jar | Size | The project's classes, unpacked |
|---|---|---|
| `tidewater.jar` | 33.7 MB | 1,126, of 4.6 MB |
| `tidewater-rigs.jar` | 1.1 MB | 390, of 2.1 MB |

The node's jar hardly shrank (0.1.0's is 34.3 MB), because it is mostly libraries. The gain is in what an operator has to trust and read.

`up`, `demo` and `provision` needed three things from the harness: a network's shape, funding, and the traffic in a workload. These became
the module `network`. `provision` now reads three columns of `trades.csv`, where it used to load the whole file as a workload.

## Options

| Option | Why, or why not |
|---|---|
| A second jar with all the libraries again | 34 MB more in each release, and a rig might test other code than the node's jar holds |
| Both jars on one class path, always | A node would still be able to load a rig |
| A small jar that names the node's in its manifest, and adds its commands as a service | Chosen. The launcher picks the jar by the command. The price is that it has a second list of the rigs' commands, which `ReleaseIT` compares with the first |

## What is still there twice

- A ledger's configuration was cut out of a topology in five places, and is now in one. The tests' check of omnibus accounts is now the bench's.
- Three checkers state the same promises, and stay. They have different evidence: the simulator's judges see every message and disk, the
  history's checker only what clients saw and when, and the bench's audit only final answers and closing books, of millions of trades.
- `bench`, `chaos` and the scenarios choose their victims and times differently, but kill, pause and cut through the same two classes,
  `NodeProcess` and `Proxies`.
- Of the 60 longest pairs of similar lines in the tree, one was the same logic: that configuration. The rest were mostly lists of fields, and of options.

A search of the compiled classes for members that nothing uses found seven methods, and no class, setting or metric.
It also turned out that the liquidity experiment had stopped compiling: it ran today's replay on the old commit to which its patches apply.

Renaming classes by script broke the upgrade from 0.1.0, whose log reader is source text that is compiled against that release's jar.
No test of the build noticed, and `.ci/check-upgrade` did.
