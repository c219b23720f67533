# Limits that are not bugs

We went through everything that the docs and this journal admitted to at 0.2.0. What breaks a promise has a page in [bugs/](bugs). These break none.

| Name | What happens | Why no promise is broken |
|---|---|---|
| restore-loses-local-writes | A restore loses changes that no neighbour saw | Writes are promised to outlast a minority's loss. With every disk gone, no copy exists |
| wrong-vouch, waived-parent-stale | Vouching for an old disk loses writes, or gives stale reads | The operator's word replaces a check that the system cannot make, and is asked for by name |
| repeat-books-twice | A repeat is new once the keeping time is over | That time is stated, and can be set to for ever |
| gift-after-expiry | A cheat's leg is booked while `expired` stands | The party has paid nothing, and its outcome has not changed. The parent has booked the gift, so refusing it would unbalance the omnibus |
| rewritten-audit-passes | A rewritten export verifies past the kept head | An audit is promised to show a rewrite up to that head. Nothing outside the ledger knows more |
| pages-disagree | Separate pages need not add up | Each page is a read of its own, and adds up. `all=true` gives one snapshot |
| bearer-ticket | Whoever holds a ticket can take or block the trade | The holder is the counterparty, and gets no leg without giving the other. Naming counterparties would be a new feature |
| books-in-clear | Disks, backups and exports are not encrypted | They stay with the ledger's own operator |
| hops-linkable | Ledgers that compare notes can link a trade's hops | One hash for every hop is the design |
| stolen-authority-wins, one-key-all-hosts, provision-holds-keys, lost-authority-key | Whoever holds an operator's keys is that operator, and one who has lost them is nobody | Keys are what identity means here. An operator that joins makes its own |
| desks-interfere | One desk can use up limits that its ledger shares | The others are refused with `overloaded` or `not_fresh`, which is stated, and changes nothing |
| two-replicas-disagree | With the third down, two replicas whose books differ serve nobody | Neither can know which is right, so refusing is the only true answer |
| no-detour | A link stays out unless some pair of replicas works both ways | That is the condition under which a link is promised |
| [lifetime-limits](bugs/lifetime-limits.md) | A ledger replaces a million credentials in its life, and a card has 256 moved hosts | Both are stated, and the excess is refused |
| rings-expire, thin-market-expires | Trades that wait for each other's cash expire | Only funded trades are promised to settle, and nothing is netted |
| overstated-lag | A child that overstates its lag prolongs bids by up to 2.5 s | The promise on bids allows for lag, and the deadline still holds |
| down-past-cut-off | A hop that is down until the cut-off never claims | Both legs are then refunded, by the deadline |
| bid-locks-first | A buyer locks before any offsetting lock exists | [By design](four-trips.md): the cash root settles that lock only against a matched one |
| untraced-refunds, listing-holds-loop | Refunds of mock trades past 100,000 a second, and one hold of 71 ms against 50 | These miss targets for speed, and give no wrong answer |
| The console's later pages | Past the first 100 rows, an exception can follow a page of pending ones | Only the first 100 are promised to put exceptions first, so that pages miss no row. The tile counts them all, and the filters list them |

## Caveats that followed a failing run

Eleven caveats entered the manual of 0.2.0 after a run had failed. One stays only while its bug is open, or if it is about speed.

| Name | The caveat | Now |
|---|---|---|
| distant-replicas | Deadlines assume nearby replicas | Gone. A distant ledger [refuses what it cannot keep](bugs/failovers-exceed-ladder.md) |
| buying-branch | An overloaded buyers' branch lets its excess expire | Gone for purchases, which are [refused](bugs/buying-branch-expires.md). A sale whose buyer was refused expires, as any with no buyer does |
| starved-hosts | Deadlines exclude starved hosts | Narrowed to slowness that begins while a lock is open, which is [an open bug](bugs/sudden-slowness.md) |
| known-leaks | Three attacks are outside the bound on the timing leak | Stays, for [an open bug](bugs/pause-hides-little.md) |
| late-gift, thin-market | `expired` stands after a cheat's gift, and a thin market can miss 99% | Both stay, and are gift-after-expiry and thin-market-expires above |
| first-stall | Compiling may slow settlement for ten seconds | Stays, as a matter of speed. Trades that a slow spell lost were [a bug](bugs/slow-spell-refuses.md) |
| cores-to-spare, lost-site | `stalled-custodian` needs spare cores, and `lost-site` misses its p99 | Both stay. It was the bound on the wait that failed, and nothing was lost or late |
| quiet-machine, mass-release | The loop's bound of 50 ms needs a quiet machine, and a mass release is slower than a date | Both stay. They miss targets for speed, and give no wrong answer |
