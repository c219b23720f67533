# How a client holds connections, and leaves a paused replica

*Figures were recorded at `e25207c`.*

## The problem

One driver holds clients for 667 ledgers, and must send tens of thousands of instructions a second on a small share of the
machine. It must also leave a paused replica within about a second, although a healthy replica may take four to answer.
A paused process keeps its sockets open, so nothing tells the client but silence.

## Options

Only the chosen ones were built. The others were ruled out by argument, not by measurement.

| Question | Chosen | Not chosen |
|---|---|---|
| Many calls at once | Pipelined HTTP/1.1, with one connection each for writes, fresh balances, other reads and events | A pool, which makes TLS handshakes just when a burst starts. HTTP/2, which is a second protocol to bound and test. |
| Paused or slow? | The server sends `102 Processing` every 400 ms, if asked and only while it has a leader. The client leaves after 1.2 s of silence. | A short timeout or a hedged copy, which multiplies load under overload. A long timeout, which makes every pause cost over four seconds. |

Withholding heartbeats without a leader lets the same rule handle a replica that is alive but cut off, for calls and event streams alike.

## Measured

On the six-ledger network of `./tidewater up`, on a busy 32-core machine (load average 27 to 65). Wall times are upper bounds.

| What | Result |
|---|---|
| Leader stopped with SIGSTOP, then one write and its event (5 runs) | 1.21 to 1.23 s four times, and 1.84 s once. Nothing was lost or repeated. |
| Leader killed (1 run) | 1.09 s |
| Client threads' CPU for an instruction, sent singly with 500 in flight, after warm-up | 10.5 µs |
| The same in batches of 1,000 | 2.6 µs |
| The same for a streamed event | 3.0 µs |

## What went wrong

- The first limits were for each request and each connection. Read together, they still let one client with many connections fill
  the heap, or hold the loop with 80 ms roll-ups until it lost leadership. A quota for each credential now bounds bytes and read time.
  It was found by reading, and no run had failed on it.
- "A retry is always safe" is true of the effect, but not of the answer. A copy left in a paused replica's socket can succeed after its
  retry was refused for want of funds. The client therefore reports such a refusal as `unknown_outcome`.

## Order on one connection

Reading long batches beside the loop let a short request overtake one, so a cancel could miss the instruction before it. The docs told clients to wait for each
reply. Looking for the rest of the kind found that a file could be overtaken too, and that a read could miss the write before it.

| Option | Verdict |
|---|---|
| One request at a time | A commit for each write, which ends pipelining |
| Read a long batch only when its turn comes | One batch for each turn of the loop, and turns are longest under overload |
| A control waits for the answers to earlier writes | Each cancel would empty a busy connection's pipeline twice |
| Read at once, submit in order; reads and writes wait for each other's answers | Built, as `RequestOrder`. The Java client keeps its reads on other connections |

There was a second hole below HTTP. When a follower's batch was lost on its way to the leader, later ones committed and it followed 500 ms afterwards.
Each batch now names the one before it. Keeping early batches at the leader would need its own bounds and expiry, so the leader ignores them.

The first version (`dbace09`) passed 1,500 seeds, and was wrong in three ways that only timing the waits showed:

| Fault | Showed as | Now |
|---|---|---|
| The sender went back only on its 500 ms timer | With 1,000 batches a second and 1% lost, 7,682 of 10,000 timed out | The leader reports a gap at once. Reports carry a round, so one gap brings one repeat |
| A batch too old for the leader never counted as seen | After a pause of 7 s, a follower's writes waited a median of 2,325 ms | It counts as seen, and is not taken |
| The batch before was found by counting down through ids | 20,000 refusals behind one open batch took 1.9 s of the loop | Open calls are linked |

Three alternated runs of `bench` on `medium` (10,000 a second for 20 s, 32 cores) compared `d4402e9` with `93dbc7f`, which has other changes too. A trade took a median of
1.34 ms of CPU (1.26 to 1.55) before and 1.38 (1.35 to 1.40) after. The p99 wait was 179 ms (164 to 434) and 216 (197 to 218). The host was noisy, so a small cost is not ruled out.

## A new stream under a slow leader

A stream's head waited for a fresh read, which took 1.8 s [in one rehearsal](outside-check.md#a-slow-leader). The Java client heard `102 Processing` meanwhile, but a plain
client heard nothing. Starting from the books as they stand would have given events to a token that was just revoked elsewhere. Always sending the head first
would have turned every refusal into a closed stream. So only the head and comments go early, only after 400 ms, and only if the local books would accept the request.

## Standing connections

**Decision: a client that follows events keeps two idle connections at every replica, and a question standing at a follower.**

After a leader's process was paused on a network of 156 ledgers, its clients made about 1,000 TLS handshakes, half of them to ask for cards. The new leader's loops stalled, so clients gave up after 1.2 s and dialled again.
One trade waited 10.8 s. That is three tries of 1.2 s and three of 2.4 s: each try left the queue of handshakes, and joined its end with two more for the cards.

| Change | Why |
|---|---|
| `Standby` holds spares at the leader too | A client closes what it had open at a paused leader. Spares there are still good when it resumes, so its return brings no storm either |
| One dial at a time, at random moments, and none at a new leader for 2 s | A restarted process is cold, and a new leader has a backlog |
| A spare sends `health` at first, and every 20 s | A replica closes a connection that shows no token in 30 s, and proxies close idle ones |
| Cards are asked over a spare | Every reply names its card's edition, so only news needs a handshake. Replicas of 0.5.0 do that too |
| A handshake that is waiting its turn is kept | Its calls move on, and find it further up the queue when they return |
| `Lookout` asks a follower for a later leader | A party that is only waiting for its outcome heard of a pause from its stream's heartbeat, up to 550 ms later. It now hears when the follower does |
| A follower is probed only after one and a half times the usual wait | At its limit, `full` made 1,070 such fresh reads a second. [It is now twice the wait between bursts](the-fixed-cost.md#a-client-that-doubts-its-leader) |

| Not built | Why |
|---|---|
| A second event stream at a follower | Every outcome would be read and sent twice, and that follower could never be spare |
| Spares for every client | A command that lives for a second would make seven handshakes for nothing |
| More work on resuming TLS sessions | Handshakes are now off a failover's path, and a restarted process has lost its tickets' keys |
