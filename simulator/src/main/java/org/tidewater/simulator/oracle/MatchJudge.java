package org.tidewater.simulator.oracle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Allegement;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.view.Directory;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.Introductions;
import org.tidewater.simulator.client.SimulatedClients;
import org.tidewater.simulator.client.SimulatedParty;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * Trades by name. It pairs instructions by their hashes alone, and not by what their clients meant,
 * since equal trades may match either way round.
 */
final class MatchJudge {
  /** For the currencies of seeded runs. */
  private static final long TOLERANCE_UNITS = 200;

  private static final long LARGE_TOLERANCE_UNITS = 2_500;
  private static final long LARGE_ABOVE_UNITS = 10_000_000;

  private static final long PACING_MILLIS = 100;

  /** One instruction by name, as its ledger shows it. */
  record View(LedgerName ledger, Instruction instruction, boolean mayBeCancelled) {
    Order.Settle order() {
      return (Order.Settle) instruction.order();
    }

    Match.@Nullable Agreed agreed() {
      return requireNonNull(instruction.match()).agreed();
    }

    boolean is(Status status) {
      return instruction.status() == status;
    }

    boolean names(LedgerName other) {
      return List.of(Introductions.nameOf(other), Introductions.aliasOf(other))
          .contains(order().names().counterparty());
    }

    boolean faces(View other) {
      return names(other.ledger) && other.names(ledger) && order().side() != other.order().side();
    }

    boolean hasHashOf(View other) {
      return Objects.equals(instruction.hash(), other.instruction.hash());
    }

    @Override
    public String toString() {
      return "%s (%s under %s, agreed %s)"
          .formatted(instruction.reference(), instruction.status(), instruction.hash(), agreed());
    }
  }

  private final Cluster cluster;
  private final ClientHistory history;
  private final Trust trust;
  private long compared;
  private long passedOver;

  MatchJudge(Cluster cluster, ClientHistory history, Trust trust) {
    this.cluster = cluster;
    this.history = history;
    this.trust = trust;
  }

  static boolean hasNotesFor(LedgerReader books, LedgerName other) {
    return books.directory().entries().stream()
        .anyMatch(entry ->
            entry.unacknowledged() > 0 && entry.name().equals(Introductions.nameOf(other)));
  }

  /** For when every instruction has ended. */
  void judge() {
    Map<SimulatedParty, View> views = viewsAt(protectedInstitutions());
    views.forEach((party, view) -> {
      LedgerName named = namedBy(view);
      // A taker is owed its named party only while nobody else can know the secret.
      if (trust.protects(named) && (view.order().holdsSecret() || !trust.mayGetGift(party))) {
        judgeSettled(view, views.values());
      }
      if (trust.protects(named) && !trust.areEstranged(view.ledger(), named)) {
        judgeCancelled(view, views.values());
        judgeExpired(view, views.values());
      }
    });
    List<String> skipped = compareViews();
    if (!skipped.isEmpty()) {
      throw Promise.MATCHING.broken("at rest, the views of these cannot be compared: " + skipped);
    }
  }

  static void judgeSettled(View view, Collection<View> all) {
    if (!view.is(Status.SETTLED)) {
      return;
    }
    List<View> others =
        all.stream()
            .filter(
                other -> other.is(Status.SETTLED) && other.hasHashOf(view) && !other.equals(view))
            .toList();
    if (others.size() != 1 || !areMatched(view, others.getFirst())) {
      throw Promise.MATCHING.broken(view + " settled, and by name so did " + others);
    }
  }

  static void judgeCancelled(View view, Collection<View> all) {
    if (view.is(Status.CANCELLED)
        && (!view.mayBeCancelled()
            || all.stream()
                .anyMatch(other -> areMatched(view, other) && !other.mayBeCancelled()))) {
      throw Promise.MATCHING.broken(view + " was cancelled without a party's asking");
    }
  }

  /** A seller that has not heard the last answer must not deny the match. */
  static void judgeExpired(View view, Collection<View> all) {
    Match match = requireNonNull(view.instruction().match());
    if (view.is(Status.EXPIRED)
        && !match.isMatched()
        && !match.isUnconfirmed()
        && all.stream()
            .anyMatch(
                other -> other.agreed() != null && other.hasHashOf(view) && other.faces(view))) {
      throw Promise.MATCHING.broken(view + " expired as unmatched, and its other side was matched");
    }
  }

  private static boolean areMatched(View one, View other) {
    Match.Agreed agreed = one.agreed();
    Split sellersCash = (one.order().holdsSecret() ? one : other).order().cash();
    return agreed != null
        && one.hasHashOf(other)
        && fit(one, other)
        && agreed.equals(other.agreed())
        && agreed.cashUnits() == unitsOf(sellersCash);
  }

  private static boolean fit(View one, View other) {
    Order.Settle ours = one.order();
    Order.Settle theirs = other.order();
    CommonId id = requireNonNull(ours.byName()).commonId();
    CommonId theirId = requireNonNull(theirs.byName()).commonId();
    boolean isLarge = Math.min(unitsOf(ours.cash()), unitsOf(theirs.cash())) > LARGE_ABOVE_UNITS;
    long tolerance = isLarge ? LARGE_TOLERANCE_UNITS : TOLERANCE_UNITS;
    return one.faces(other)
        && (id == null || theirId == null || id.equals(theirId))
        && fit(ours.securities(), theirs.securities(), 0)
        && fit(ours.cash(), theirs.cash(), ours.kind() == Kind.TRADE ? tolerance : 0);
  }

  private static boolean fit(@Nullable Split one, @Nullable Split other, long tolerance) {
    return (one == null || other == null)
        ? (one == null && other == null)
        : one.asset().equals(other.asset()) && Math.abs(unitsOf(one) - unitsOf(other)) <= tolerance;
  }

  private static long unitsOf(@Nullable Split split) {
    return split == null ? 0 : split.leg().amount().units();
  }

  /**
   * For any moment. It looks only at pairs that have heard all that each has said, and returns the
   * others whose channel is open at both ends.
   */
  List<String> compareViews() {
    List<String> skipped = new ArrayList<>();
    List<LedgerName> visible =
        protectedInstitutions().stream().filter(this::isInPlainView).toList();
    Collection<View> views = viewsAt(visible).values();
    for (LedgerName one : visible) {
      for (LedgerName other : visible) {
        if (!isOpen(one, other) || !isOpen(other, one)) {
          continue;
        }
        if (!isQuiet(one, other) || !isQuiet(other, one)) {
          skipped.add(one + " and " + other);
        } else {
          compared++;
          List<Allegement> alleged =
              cluster.books(other).allegements(0, Integer.MAX_VALUE).stream()
                  .filter(each -> each.counterparty().equals(Introductions.nameOf(one)))
                  .toList();
          List<View> ours =
              views.stream()
                  .filter(view -> view.ledger().equals(one) && view.names(other))
                  .toList();
          ours.forEach(view -> judgeOpen(view, views));
          judgeAlleged(alleged, ours, cluster.layout().ladder(), cluster.books(other).nowMillis());
        }
      }
    }
    passedOver += skipped.size();
    return skipped;
  }

  Oracle.Comparisons comparisons() {
    return new Oracle.Comparisons(compared, passedOver);
  }

  /** A note is acknowledged once its institution has it, and may still be on its way to a fund. */
  private boolean hasHeardItsInstitution(LedgerName ledger) {
    LedgerReader books = cluster.books(ledger);
    if (!books.config().isFund()) {
      return true;
    }
    LedgerName parent = requireNonNull(requireNonNull(books.config().securities()).parent());
    return !cluster.replicas(parent).isEmpty()
        && hasDeliveredItsMail(
            cluster.books(parent).links().find(ledger), books.links().find(parent))
        && hasHeardItsInstitution(parent);
  }

  /** Books that are wiped have no links, and those of a follower may be behind. */
  private static boolean hasDeliveredItsMail(@Nullable Link sender, @Nullable Link receiver) {
    if (sender == null || receiver == null) {
      return false;
    }
    long received = receiver.received();
    return sender.acknowledged() <= received
        && received <= sender.sent()
        && sender.after(received, (int) (sender.sent() - received)).stream()
            .noneMatch(Message.Mail.class::isInstance);
  }

  private boolean isQuiet(LedgerName ledger, LedgerName other) {
    return hasHeardItsInstitution(other) && !hasNotesFor(cluster.books(ledger), other);
  }

  private boolean isOpen(LedgerName ledger, LedgerName other) {
    return cluster.books(ledger).directory().entries().stream()
        .anyMatch(entry ->
            entry.name().equals(Introductions.nameOf(other))
                && entry.state() == Directory.State.OPEN);
  }

  /**
   * Each ledger's clock ends its own side, so the other may have expired already. A guess is
   * matched by its first leg, which the other may not have yet.
   */
  static void judgeOpen(View view, Collection<View> all) {
    if (!view.instruction().status().isFinal()
        && view.agreed() != null
        && !view.instruction().isDecided()
        && all.stream()
            .noneMatch(other ->
                areMatched(view, other) || (other.is(Status.EXPIRED) && fit(view, other)))) {
      throw Promise.MATCHING.broken(
          view
              + " is matched, and under its hash are "
              + all.stream().filter(view::hasHashOf).toList());
    }
  }

  /** No note tells of an expiry, so that allegement goes by its own ledger's {@code nowMillis}. */
  static void judgeAlleged(
      List<Allegement> alleged, List<View> allegers, Ladder ladder, long nowMillis) {
    List<MatchTerms> unmatched =
        allegers.stream()
            .filter(view -> view.agreed() == null)
            .filter(view ->
                !view.instruction().status().isFinal()
                    || (view.is(Status.EXPIRED)
                        && nowMillis
                            < ladder.expiryMillis(view.order().deadline()) + PACING_MILLIS))
            .map(view -> MatchTerms.of(view.order()))
            .collect(Collectors.toCollection(ArrayList::new));
    for (Allegement each : alleged) {
      if (!unmatched.remove(each.terms())) {
        throw Promise.MATCHING.broken("no unmatched instruction stands behind " + each);
      }
    }
  }

  /** It reads no disk, which could spring a fault that is meant for the ledger. */
  private Map<SimulatedParty, View> viewsAt(List<LedgerName> ledgers) {
    Map<Reference, Instruction> open = new HashMap<>();
    for (LedgerName ledger : ledgers) {
      LedgerReader books = cluster.books(ledger);
      for (var row :
          books.allOpenInstructions(SimulatedClients.ALL_OPEN, books.nowMillis()).get().rows()) {
        open.put(row.instruction().reference(), row.instruction());
      }
    }
    Map<SimulatedParty, View> views = new LinkedHashMap<>();
    for (SimulatedParty party : history.parties()) {
      Instruction now =
          party.outcome().isPresent() ? party.known().orElseThrow() : open.get(party.reference());
      if (now != null && party.isByName() && ledgers.contains(party.ledger())) {
        views.put(party, new View(party.ledger(), now, party.mayBeCancelled()));
      }
    }
    return views;
  }

  private List<LedgerName> protectedInstitutions() {
    return cluster.topology().names(LedgerKind.INSTITUTION).stream()
        .filter(trust::protects)
        .toList();
  }

  /** Whether its group is whole, and its client has heard of every outcome. */
  private boolean isInPlainView(LedgerName ledger) {
    return cluster.group(ledger).stream().allMatch(SimulatedMachine::isServing)
        && cluster.books(ledger).outcomeCount()
            == history.parties().stream()
                .filter(party -> party.ledger().equals(ledger) && party.outcome().isPresent())
                .count();
  }

  private LedgerName namedBy(View view) {
    return cluster.topology().names().stream().filter(view::names).findFirst().orElseThrow();
  }
}
