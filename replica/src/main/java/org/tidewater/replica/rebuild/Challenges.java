package org.tidewater.replica.rebuild;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.rebuild.LossProofs;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.cover.Proposer;
import org.tidewater.replica.link.LinkEnds;
import org.tidewater.replica.wire.LinkFrame;

/**
 * A root asks each child that says it is ahead for its postings, and logs a seal among them that
 * proves it. A child that runs 0.5.0 does not answer.
 */
public final class Challenges {
  private static final int FIRST_RETRY_MILLIS = 100;
  private static final int SLOWEST_RETRY_MILLIS = 3_200;

  /** How long a child is ignored after a false seal, so that a forger would need decades. */
  private static final int DISBELIEF_MILLIS = 3_600_000;

  private static final long NEVER = Long.MAX_VALUE;

  private static final class Challenge {
    final long since;
    long askAtMillis;
    int retryMillis = FIRST_RETRY_MILLIS;
    boolean hasFailed;

    Challenge(long since) {
      this.since = since;
    }
  }

  private final LedgerReader ledger;
  private final LinkEnds links;
  private final Proposer proposer;
  private final Map<LedgerName, Challenge> challenges = new TreeMap<>();
  private final Map<LedgerName, Long> ignoredUntilMillis = new TreeMap<>();
  private boolean hasProof;

  public Challenges(LedgerReader ledger, LinkEnds links, Proposer proposer) {
    this.ledger = ledger;
    this.links = links;
    this.proposer = proposer;
  }

  /** Whether that child has shown all that it has, and proved nothing. */
  public boolean hasFailed(LedgerName child) {
    Challenge challenge = challenges.get(child);
    return challenge != null && challenge.hasFailed;
  }

  /** Asks what is due, and returns when more will be. */
  public long step(long nowMillis) {
    if (!mayBeDisproved()) {
      hasProof = false;
      challenges.clear();
      return NEVER;
    }
    challenges.keySet().retainAll(ledger.recovery().childrenAhead());
    long dueMillis = NEVER;
    for (LedgerName child : ledger.recovery().childrenAhead()) {
      Challenge challenge =
          challenges.computeIfAbsent(
              child, _ -> new Challenge(ledger.links().get(child).acknowledged()));
      dueMillis =
          challenge.hasFailed ? dueMillis : Math.min(dueMillis, ask(child, challenge, nowMillis));
    }
    return dueMillis;
  }

  private boolean mayBeDisproved() {
    return ledger.config().role().isRoot() && ledger.recovery().isServing();
  }

  private long ask(LedgerName child, Challenge challenge, long nowMillis) {
    if (nowMillis >= challenge.askAtMillis) {
      challenge.askAtMillis = nowMillis + challenge.retryMillis;
      challenge.retryMillis = Math.min(2 * challenge.retryMillis, SLOWEST_RETRY_MILLIS);
      var request = Testimony.Request.challenge(challenge.since, ledger.nowMillis());
      links.to(child).broadcast(new LinkFrame.Testify(request, Editions.NONE_YET, 0));
    }
    return challenge.askAtMillis;
  }

  /** An answer to a challenge, or what a child that is being rebuilt shows unasked. */
  public void receive(LedgerName child, Testimony page, long nowMillis) {
    if (!mayBeDisproved() || hasProof) {
      return;
    }
    LossProofs proofs = ledger.rebuild().proofs();
    boolean isIgnored = nowMillis < ignoredUntilMillis.getOrDefault(child, Long.MIN_VALUE);
    List<Testimony.Posted> lacked = isIgnored ? List.of() : proofs.lackedAmong(child, page.items());
    for (Testimony.Posted one : lacked) {
      if (proofs.proves(child, one)) {
        hasProof = true;
        var _ = proposer.propose(new Rebuilding.Disproved(child, one));
        return;
      }
    }
    if (!lacked.isEmpty()) {
      ignoredUntilMillis.put(child, nowMillis + DISBELIEF_MILLIS);
    }
    Challenge challenge = challenges.get(child);
    if (challenge == null) {
      return;
    }
    if (isIgnored || !lacked.isEmpty() || page.end() != null || page.items().isEmpty()) {
      challenge.hasFailed = true;
    } else if (page.items().getLast() instanceof Testimony.Posted last
        && last.position() > challenge.since) {
      challenges.put(child, new Challenge(last.position()));
    }
  }
}
