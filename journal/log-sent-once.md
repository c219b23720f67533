# A leader sends its log once

**Decision: a busy leader sends each entry only to the follower that it counts on. That follower, the carrier, passes it to the spare and the keeper, and a follower sends the keeper's bases.**

## The problem

The cash root's leader sent every entry three times, and its bases too: about 1,150 bytes a trade. On 128 machines the network stopped at 85,000 trades a second, with the roots' leaders sending 865 and 762 Mbit/s. That was all that their links took, and their loops were 62% and 49% busy.

## Options

| Option | Verdict |
|---|---|
| A chain, in which each replica runs the protocol with the next | A second sender's state to keep right, and a slow follower stalls all behind it |
| The spare and the keeper fetch from a follower | The keeper's run, its cover and its clock belong to the leader, and would have to move |
| **The leader sends only each append's head, and the carrier fills in the entries** | Chosen. The leader still decides what everybody gets, and hears their answers. To the protocol a carrier is one more way for a message to be late or lost |
| Smaller entries | Not tried. It would help every link and disk, and is the next step |

`model/passing.pml` shows that a receiver answers only for the leader's log (10.5 million states). It finds two histories if the carrier fills in without holding the head's last entry, or passes it on in its own term. It finds a stall if the leader does not send again what a lost carrier had.

## The rules

- **It starts by the count of neighbours' messages,** and not of bytes. The way that entries take shows in their timing, and bytes would show local work.
- **The leader passes a late carrier by,** and sends what is unanswered itself. So a follower that fails costs the keeper tens of milliseconds, and not its cover.
- **With two replicas left,** the one follower carries for the keeper and sends the bases.
- **A keeper of 0.5.0** answers whoever sent to it, so the carrier forwards its answers. A follower of 0.5.0 is never a carrier.

## What it gained

| | Before | After |
|---|---|---|
| `root-load`, bytes a trade from the cash root's leader | 1,119 | **553** |
| The same from the depository's | 959 | 490 |
| The same from a carrier or a spare | | 271 to 355 |
| 128 machines: the cash root's leader at 80,000 to 85,000 a second | 865 Mbit/s | about 370 |
| 128 machines: the best five seconds | 85,000 a second | 117,000 |

`root-load` ran once each way on four full cores, at 8,000 a second before and 22,400 after. The step in which passing began showed 662. The second run on 128 machines had other changes too, so only the link's figure is this one's own.

## Planted bugs

The simulator catches a leader that takes what it has asked a carrier to pass on for held by the keeper (`trust-the-carrier`) or by the spare (`count-what-was-passed-on`).
It did not catch a carrier that fills in from another leader's log, in 80 seeds aimed at elections. That needs a deposed leader's head to reach a carrier whose entry has been replaced, and a spare that is still in the old term. The model and `CarrierTest` hold that rule.

## Beside real keepers of 0.5.0

0.5.0 provisioned and started five ledgers, with a process for each replica and keeper. Their `logBytes` was so small that hubs passed their logs on from 64 messages a second. Every operator upgraded, and the keepers went on running 0.5.0.
7,200 trades then ran with every check held, no election and no ledger uncovered. The cash root's leader sent its keeper 0.2 MB, and its followers sent 5.3 MB. We then wiped all three disks of the bank, and of the depository. Each came back from its old keeper with the same balances. This was one run, by hand.

## What went wrong

- **A starved leader blamed its carrier.** When 20% to 43% of its machine was stolen, every answer looked late. It went back to sending everything, 630 to 750 Mbit/s, just when it could least afford to. A leader that is robbed or crowded now allows 150 ms more. That is tested in the simulator only.
- **`PrivacyTest` failed by a millisecond** once hubs passed their logs on. A rounding in the agreed time depended on which way an answer had come. `LogClock` now keeps it out.
