# Changing who is in the network

*Figures were recorded at `2338adf`.*

A ledger's children, every address and every authority were in `node.json`, and its replicas refused each other if those files differed.
Adding a child meant stopping both parents. A moved replica meant editing files at every neighbour, and a stolen key could not be shut out at all.

## Children go in the log

Whether a ledger has a link and an omnibus for a child decides what later entries do, so it has to be logged. We logged the child's
authority and addresses too, as text that the ledger never reads. Keeping those in files would have needed a step on each replica,
and a replica with an empty disk would have had an omnibus for a child that it could not hear.

Founding children stay in the configuration, as the ledger's first state. Admitting them by command would have put a round of
elections and commits before any link of a provisioned network could start.

## Addresses and revocations do not

| Option | Why not, or why |
|---|---|
| Edit and reload `node.json` | Every neighbour's operator must act, and a revocation is as slow as the slowest of them |
| Log them, and send them over links | Needs a leader. A restarted replica that waits for a dead peer has none, and that is just when a replacement is wanted. A link message would also have to carry text |
| Raft's own change of members | Needs a leader too. Replica numbers are in every frame and at every neighbour, and rejoining assumes a fixed group |
| CRLs or OCSP | Someone must serve them, and they say nothing of addresses |
| **A signed, numbered card, passed on connections** | Needs no leader and no third party, and the cards' holders need not be trusted |

We built only the last. In one trial on loopback, with five processes and a child's three, the child's logs showed a new edition 29 to 48 ms
after the first process logged it.

## What we got wrong on paper

- **Revoking the old machine's certificate is not a fence.** It may hold an older one that nobody revoked. Comparing dates of issue would trust a clock.
  So each certificate states the card's edition, and a move shuts out all earlier ones.
- **Nor is closing its connection.** Take a write that only A and the successor hold. A loses its disk, and with it the card. It asks its peers,
  and the old machine answers first. B's card then shuts that machine out, but A already has two answers, and A and B would elect a leader without the write.
  A replica that is rejoining now discards the answer of a host that moves. `ReplacedPeerTest` holds that.
- **The successor cannot take over the old folder.** A process reloads its key from its folder, so on a shared disk the old one would have taken the new key and become a twin.
- **A card cannot announce an authority to a neighbour that refuses the handshake.** Accepting any handshake and judging later would have let strangers send frames.
  The endorsement keeps the handshake strict, and it also keeps clients with the old CA file working: we tried the Java client and curl.

## What running it showed

- In TLS 1.3 a dialler's handshake ends before the other side has judged its certificate, so a revoked process could count itself as connected. It now waits for the first heartbeat.
- `replace` on a live local process left it running, unknown to `down`. It now stops one that it finds on the same machine.

## How cards spread

A card is an operator's signed list of its authorities, its hosts that have moved, and its revoked certificates. Each change is a new, numbered **edition**.
Cards need no leader and no log.

A host takes an edition only if it has news, and is signed by an authority that counts there now. It syncs it to disk, and closes each connection that is no longer allowed.
It shows its own operator's card to all its peers, and a neighbour's card to its own ledger's replicas and to that neighbour, at the start of each connection and at each change.
Cards cross a connection both ways, and are taken even from a peer whose settings differ.
Cards are kept in the data directory, in `known/` beside `node.json` and in backups, and are merged. So a restore forgets none.

A card shuts out whatever any of its editions does, in whichever order they came. So one that was signed in an out-of-date folder undoes no revocation, replacement or retirement.
Each command also asks the running processes for their card first.
It takes up revocations that its folder has missed, and refuses if it has missed a replacement or a change of authority. The API refuses such an edition too.
