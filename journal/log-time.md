# The log's time

An entry bears the time that a majority of clocks have reached, and that time never goes back, because refunds follow it. Checks broke that in four ways:
[a pause](bugs/pause-turns-time-back.md), [one slow clock at an election](bugs/slow-clock-backdates.md), [a brief jump of two](bugs/clock-ahead.md), and
[a statement](bugs/final-statement-changes.md) that trusted a time which no entry held. The options below were weighed by argument, except where a run is named.

## Late replies

Dropping slow replies would stall a group whose disks are all slow, since a reply waits for its sync. So a reply bounds a clock, and the estimate moves only as far as it must.
At first every reply was treated so. A fast leader's estimate then stuck at the upper bound, and `ReadTest` saw a time just ahead of every good clock. A prompt reply now gives the lower bound, as it always did.

## The clock that is not heard

Clocks in votes would still give a new leader only two readings. The last agreed time as a floor would keep an error for ever. As the missing reading it cannot: the median of three then lies between
the two real ones. That holds without a time limit, so one wrong clock moves nothing while another replica is down either.

## Steps

Capping the log's own step fails: an idle ledger and an honest outage both need large ones, and a log that lags accepts deadlines that have passed. So each process guards its own clock against its uptime.

- A threshold of a minute would let a step of 30 s backward accept a late purchase. It is one second, the ladder's skew.
- Guarding only forward steps would prolong a short backward one by ten minutes.
- The monotonic clock stops while a machine is suspended, so `/proc/uptime` is read, but only when the wall clock seems to have stepped.
- The first version confirmed a step by comparing a new reading with the agreed time, and then believed the reading before it. A clock that had just come back was so set to its error. `LogTimeTest` caught that in two of six cases.

## Clocks that stay wrong

A group whose clocks were all wrong at its start has no evidence of its own, and would doubt their correction for ten minutes. So a leader asks its parents for their time. A difference raises an alarm, and a step that lands
on a parent's time is believed at once. A parent's time never sets a clock, or one operator's error would spread down the tree.

A parent's time can also veto [a leap](bugs/clocks-stay-ahead.md), and choose [between two clocks](bugs/slow-clock-after-start.md). Taking it in place of the group's own would backdate entries whenever the parent is the one that is wrong.

The simulator's older clock faults move the uptime too, so that they still reach the log.
