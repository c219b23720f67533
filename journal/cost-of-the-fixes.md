# What the fixes of 0.3.0 cost

## Speed

`a0f63cd2` and `a0278292` took turns on a fresh machine, three runs each, with everything on eight cores. Every run passed every check, and settled 100% of the ideal count.

```sh
./tidewater workload medium-hot work/hot --rate 15000 --seconds 20 --seed 7
taskset -c 0-7 ./tidewater bench --workload work/hot --out work/result --warm-up 20
```

| Build | CPU a trade, ms | p99 wait, ms |
|---|---|---|
| `a0f63cd2` | 0.289, 0.269, 0.254 | 361, 353, 338 |
| `a0278292` | 0.273, 0.280, 0.272 | 334, 353, 346 |

The medians differ by 1.5%, which is inside the spread of the first. This is about half the rate that those cores hold, so it says nothing of the peak.

## Availability

Each bug's page gives its own cost. The largest are these.

- An institution and its fund that are both restored need an operator's `excuse`.
- A replica that is out of touch with its leader refuses issued tokens, and is not ready.
- Short trades of funds, and of ledgers with desks, always pause.
- On a small heap, requests get 429 sooner.
