package org.tidewater.simulator.client;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.view.Directory;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.replica.seal.CardKeys;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Violation.Promise;

/** Operators who add, rotate and revoke cards, with the real keys. Calls return at once. */
public final class Introductions {
  /** Starts every name on a card and every common id, so that no hub may ever hold it. */
  public static final String MARKER = "BY-NAME-";

  private static final long RETRY_MILLIS = 300;

  private final Cluster cluster;
  private final ClientHistory history;
  private final SimulatedClients clients;
  private final Dice dice;
  private final Map<LedgerName, CardKey> institutions = new TreeMap<>();

  Introductions(Cluster cluster, ClientHistory history, SimulatedClients clients) {
    this.cluster = cluster;
    this.history = history;
    this.clients = clients;
    this.dice = cluster.world().dice().fork("cards");
  }

  public static PartyName nameOf(LedgerName ledger) {
    return new PartyName(MARKER + ledger.value().toUpperCase(Locale.ROOT));
  }

  /** It stands for a BIC. */
  public static PartyName aliasOf(LedgerName ledger) {
    return new PartyName(nameOf(ledger) + "-BIC");
  }

  public void add(LedgerName at, LedgerName whose, int generation) {
    add(at, whose, generation, nameOf(whose), () -> {});
  }

  public void add(LedgerName at, LedgerName whose, int generation, PartyName name, Runnable then) {
    Card card =
        new Card(name, List.of(aliasOf(whose)), generation, keys(whose).publicKey(generation));
    CardKey institution = institutions.computeIfAbsent(whose, this::readInstitution);
    if (institution == null) {
      later(() -> add(at, whose, generation, name, then));
      return;
    }
    Card given = card.within(institution, nameOf(whose).value());
    change(at, directory -> List.of(keys(at).add(given, directory, dice)), then);
  }

  private @Nullable CardKey readInstitution(LedgerName ledger) {
    return cluster.replicas(ledger).isEmpty()
        ? null
        : cluster.books(ledger).directory().institution();
  }

  /** From its first card to its second. */
  public void rotate(LedgerName ledger, Runnable then) {
    change(
        ledger,
        directory ->
            directory.generation() == 1
                ? keys(ledger).rotate(directory, dice)
                : List.of(new Carding.Rotate(2)),
        then);
  }

  public void revokeFirstCard(LedgerName at, LedgerName whose) {
    change(at, _ -> List.of(new Carding.Revoke(nameOf(whose), 1)), () -> {});
  }

  /** With its key, as the command does, since a late copy must spare the name's next holder. */
  public void revoke(
      LedgerName at, LedgerName whose, int generation, PartyName name, Runnable then) {
    CardKey key = keys(whose).publicKey(generation);
    change(at, _ -> List.of(new Carding.Revoke(name, generation, null, key)), then);
  }

  private void change(LedgerName at, Function<Directory, List<Carding>> plan, Runnable then) {
    if (cluster.replicas(at).isEmpty()) {
      changeLater(at, plan, then);
      return;
    }
    AtomicBoolean answered = new AtomicBoolean();
    clients.submit(
        at,
        plan.apply(cluster.books(at).directory()),
        results -> {
          if (answered.getAndSet(true)) {
            return;
          }
          if (results.stream().allMatch(Result.DONE::equals)) {
            then.run();
          } else if (results.stream().anyMatch(Introductions::cameOutOfTurn)) {
            changeLater(at, plan, then);
          } else {
            throw Promise.PROGRESS.broken("changing the cards of " + at + " gave " + results);
          }
        });
  }

  private static boolean cameOutOfTurn(Result result) {
    return result instanceof Result.Refused refused
        && (refused.reason() == Refusal.CARDS_CHANGED
            || refused.reason() == Refusal.UNKNOWN_COUNTERPARTY
            || refused.reason() == Refusal.CARD_REVOKED
            || refused.reason().putsOff());
  }

  private void changeLater(LedgerName at, Function<Directory, List<Carding>> plan, Runnable then) {
    later(() -> change(at, plan, then));
  }

  private void later(Runnable step) {
    history.callBegan();
    cluster
        .world()
        .timeline()
        .afterMillis(
            RETRY_MILLIS,
            () -> {
              history.callEnded();
              step.run();
            });
  }

  /** Between their first cards. */
  public static Secret firstKey(LedgerName from, LedgerName to) {
    return keys(from).pairKey(1, keys(to).publicKey(1)).outward();
  }

  private static CardKeys keys(LedgerName ledger) {
    return new CardKeys(Layout.keyOf(ledger));
  }
}
