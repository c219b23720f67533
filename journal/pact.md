# How can a replica restart beside a dead peer?

## The problem

With one replica of three dead, a second that restarted [stopped the ledger](bugs/restart-stops-ledger.md) until an operator vouched. etcd serves in that case, since it trusts its disk. We may not, because a disk can be an old copy.
The keeper could stand in, but not at the cash root, nor while a ledger was uncovered. So a site's loss with its keepers left every restart a stop.

Call the survivor L, the one that restarts F, and the dead one X. L cannot tell a plain restart from this: F and X confirmed a write while L was cut off, and F came back on an older disk.
That proof assumes that F was free to go on with X. It need not be.

## The rule

1. Once F and L have both seen X's connection close, called it and been refused, F **pledges** to neither hear X nor speak to it. L does the same.
2. L **holds** the pledge once its log and term have reached F's at that moment. Every later majority includes L.
3. A starting F whose pledge L holds takes L's word alone, and is bound by that pledge again.
4. L renounces the pledge when either of them hears X. Only that frees F.

## Options

| Option | Verdict |
|---|---|
| Any one voting peer's word | It loses a confirmed write (`WITHOUT=PLEDGE_IS_HELD`) |
| Only refuse to vote for X, or to acknowledge its entries | Not enough. A follower counts its leader's disk and its own, so X could commit what F sent it |
| Pledge over silence too | It would cover a machine that loses power. But if X was only cut off and L then dies, F and X are a live majority that must wait. That breaks promise 2 |
| A pledge that runs out | It bounds that wait, but safety would rest on two clocks. A paused machine's can stand still |
| Pledge at a planned stop | It would be safe beside a silent X. A node has no orderly stop to do it in |
| Pledge when both have seen the connection close | Built first. A review found that a live X which hears no receipts hangs up too, so it broke promise 2 in the same way |
| **Pledge when both have been refused at its address** | Chosen. An X that restarts needs both its peers in any case. A planned stop is refused too |

## What we got wrong

- At first F alone was to decide that X had gone. Followers say nothing to each other, so F would never have heard of X's return. Now both must miss X, and each greets it once a second.
- A starter's pledge first named its own disk's last entry. If it had led, L lacked that entry, let go of the pledge, and could not get the entry from a replica that was still waiting. An inherited pledge now asks nothing of L.
- The first model lost a write: a dead L's renouncement freed F, after L's successor had taken the same pledge. The sessions' tokens already keep such messages out, so the model gained that rule (`WITHOUT=LIVES_ARE_APART`).
- A pledge would have stopped the keeper from standing in when L dies and X returns. So F gives way to an X that the keeper or an operator has let start. An L that was only cut off then holds a pledge that is false. So a covered F asks the keeper whether its run was closed, and otherwise the referee and the bookmarks halt those books. The model leaves this out.

## The price

If a firewall refuses for an X that lives, and L dies before X is heard again, F and X [wait for L or for a vouch](bugs/pact-outlives-partner.md). F's log says so, with the command.

## Tests

`model/pact.pml` holds in 5.6 million states, and loses a write without any one of its seven rules. `PactTest` has the scripts. The simulator's kills close connections, and so do one in twenty of its lost packets. Only a host that is down refuses the call that follows, so only the model and the scripts pledge over a live X. `PeerNetworkTest` tells the two apart on real sockets.
