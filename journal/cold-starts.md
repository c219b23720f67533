# Cold starts

**Decision: a process that will be busy practises for 20 s before it is ready.** It serves meanwhile, and stops practising once its own ledgers have logged 4 MB, so a restart under load waits for nothing.

## The problem

A cold network at half of its capacity refused much of its first minute. `bench` now splits CPU by thread, and showed that the optimising compilers took half of it, while the loops ran code that counts its own branches.

## What we tried

`medium --by-name --warm-up 0`, with funded trades at 7,700 a second for 20 s, on 8 cores of a busy machine. Warm, those carry about 15,000. Each figure is one run.

| | Settled | p99 of those that settled from 10 s to 15 s | Compilers during the run, CPU seconds |
|---|---|---|---|
| As it was | 45%; 60% | Most were still refused | 99; 87 |
| JDK 25's cache of classes and profiles, trained on the practice | 68% | Most were still refused | 79 |
| **20 s of practice** | 99.7%; 94% | 9.7 s; 11.6 s | 39; 59 |
| The same, with `FreqInlineSize=120` and `InlineSmallCode=1000` | 100% | 359 ms | 14 |

- **The cache holds no compiled code,** and compiling is the cost. It must also be made again for each JDK and each copy of the jar, so we left it.
- **Practice is not enough by itself.** We think that real traffic takes branches which practice did not, and that each throws away a very large compiled method. Smaller ones are quicker to make again. Replicas on machines of their own already had those two options.
- **Packed processes do not have the two options,** so a cold one misses a p99 of 1 s after 10 s. Once warm, hubs and roots applied a trade in 26.1 µs with them and 23.6 without, side by side on a busy machine. On 32 idle cores, `full-spikes` at 50,000 a second by ticket took 542 µs with them and 502 without, and its p50 was 1,204 ms against 533.

| Not built | Why |
|---|---|
| Practice before the process serves | After a power cut, open trades would wait 20 s longer |
| Practice in every process | It takes a few cores, which a light ledger or a test would never earn back |
