package org.tidewater.ledger;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.match.SecuritiesVenue;
import org.tidewater.ledger.match.Venue;
import org.tidewater.ledger.rebuild.Workings;
import org.tidewater.ledger.relay.OpenRecord;
import org.tidewater.ledger.relay.Records;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/** Joins a rebuild to the ledger's other parts. */
record PartsInRebuild(Parts parts) implements Workings {
  @Override
  public Collection<Relay> relays() {
    return parts.trees.relays();
  }

  @Override
  public boolean awaitsDecision() {
    return parts.trees.venues().stream().anyMatch(Venue::awaitsDecision);
  }

  @Override
  public boolean holdsMatchOf(@Nullable LedgerName child) {
    return parts.context.config().role() == Role.DEPOSITORY
        && parts.trees.venue(Tree.SECURITIES) instanceof SecuritiesVenue root
        && root.holdsMatchOf(child);
  }

  @Override
  public void cut(Link link) {
    parts.trees.withdrawExpects(link.neighbour());
    parts.context.levels().doubt(link.neighbour());
    if (link.neighbour().equals(parts.context.config().otherRoot())) {
      parts.trees.venues().forEach(Venue::otherRootWentBack);
    }
  }

  @Override
  public void reopened(Link link) {
    relays().forEach(relay -> relay.forgetAllowance(link));
    parts.context.levels().forget(link.neighbour());
    // Ahead of any SEEK, whose answer depends on it.
    parts.succession.tellAgain(link);
    parts.gazette.forget(link.neighbour());
    parts.actions.reopened(link);
    parts.counterparties.mailbox().reopened(link);
  }

  @Override
  public void startAfresh(long lostFromMillis, long timeMillis) {
    parts.journal.noteLoss(lostFromMillis, timeMillis);
    parts.precautions.take(
        parts
            .context
            .loss()
            .next(lostFromMillis, timeMillis, parts.recovery.restoredMillis(), true));
    parts.advanceTo(timeMillis);
    parts.trees.forgetRecords();
    parts.links.all().forEach(link -> parts.context.levels().doubt(link.neighbour()));
    parts.lostWork.forgetRecords();
  }

  @Override
  public void hasHeardEnough() {
    parts.actions.noteLoss();
  }

  @Override
  public List<Testimony.Item> noticesFor(Link asker, boolean rootIsLost) {
    return parts.actions.testify(asker, rootIsLost).stream()
        .<Testimony.Item>map(Testimony.Noticed::new)
        .toList();
  }

  @Override
  public void hear(LedgerName from, Message.Notice notice) {
    parts.actions.hear(from, notice, parts.recovery.isServing());
  }

  @Override
  public void restateInstructions() {
    parts.lostWork.restateAll();
    parts.counterparties.rebuilt();
  }

  @Override
  public Stream<Testimony.Awaited> awaitedLegs() {
    return parts.lostWork.awaitedLegs();
  }

  @Override
  public void offerToAll() {
    parts.lostWork.offerToAll();
  }

  @Override
  public void offer(HashLock hash) {
    parts.lostWork.offer(hash);
  }

  @Override
  public Stream<Attempt> endedAttempts() {
    return parts.trees.venues().stream()
        .flatMap(Venue::usedAttempts)
        .filter(attempt -> relays().stream().noneMatch(relay -> isOpen(relay.records(), attempt)));
  }

  private static boolean isOpen(Records records, Attempt attempt) {
    OpenRecord receiver = records.receiver(attempt.hash());
    return records.lock(attempt, Direction.OUT) != null
        || (receiver != null && receiver.cutoffMillis() == attempt.cutoff().epochMillis());
  }
}
