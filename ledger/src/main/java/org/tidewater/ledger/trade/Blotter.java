package org.tidewater.ledger.trade;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Stake;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.relay.Holder;
import org.tidewater.ledger.view.Locks;
import org.tidewater.ledger.view.OpenInstructions;
import org.tidewater.ledger.view.OpenInstructions.Cursor;
import org.tidewater.ledger.view.OpenInstructions.Stage;
import org.tidewater.ledger.view.Scan;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Tree;

/**
 * Lists a ledger's open work for those who may see it. Each page takes one pass over that work, in
 * short steps.
 */
public final class Blotter {
  private static final int WEIGHT_A_STEP = 5_000;

  private final Parties parties;

  public Blotter(Parties parties) {
    this.parties = parties;
  }

  /**
   * Of those that are open now, each is counted and listed as it stands when the scan reaches it.
   * {@code wallMillis} judges what is overdue.
   */
  public Scan<OpenInstructions> open(OpenInstructions.Query query, long wallMillis) {
    PagePicker picker =
        new PagePicker(Objects.requireNonNullElse(query.after(), Cursor.START), query.limit());
    Map<Stage, Integer> counts = new EnumMap<>(Stage.class);
    return scan(
        new ArrayList<>(parties.unfinished()),
        party -> {
          Stage stage = count(party, query, wallMillis, counts);
          if (stage != null) {
            picker.offer(stage, place(party.brief()), party::view);
          }
          return party.brief().order().weight();
        },
        () -> picker.page(counts));
  }

  /** All that the query matches, as they are now. Any thread may take the answer, once. */
  public Supplier<OpenInstructions> allOpen(OpenInstructions.Query query, long wallMillis) {
    List<OpenInstructions.Row> rows = new ArrayList<>();
    Map<Stage, Integer> counts = new EnumMap<>(Stage.class);
    for (Party party : parties.unfinished()) {
      Stage stage = count(party, query, wallMillis, counts);
      if (stage != null) {
        rows.add(new OpenInstructions.Row(stage, place(party.brief()), party.view()));
      }
    }
    return () -> {
      rows.sort(OpenInstructions.Row.ORDER);
      return new OpenInstructions(rows, counts, null);
    };
  }

  /** Counts a party that the query matches, and gives its stage if it is to be listed too. */
  private static @Nullable Stage count(
      Party party, OpenInstructions.Query query, long wallMillis, Map<Stage, Integer> counts) {
    if (party.isFinished() || !matches(query, party.brief())) {
      return null;
    }
    Stage stage = stage(party, wallMillis);
    counts.merge(stage, 1, Integer::sum);
    return query.stages().contains(stage) ? stage : null;
  }

  private static OpenInstructions.Place place(Brief brief) {
    return new OpenInstructions.Place(
        brief.order().deadline().epochMillis(), brief.client(), brief.reference());
  }

  /** {@code visit} returns the weight of the item that it was given. */
  private static <E, T> Scan<T> scan(List<E> items, ToIntFunction<E> visit, Supplier<T> answer) {
    Iterator<E> rest = items.iterator();
    return () -> {
      for (int weight = 0; weight < WEIGHT_A_STEP && rest.hasNext(); ) {
        weight += visit.applyAsInt(rest.next());
      }
      return rest.hasNext() ? Optional.empty() : Optional.of(answer.get());
    };
  }

  private static Stage stage(Party party, long wallMillis) {
    return switch (party.status()) {
      case LOCKED -> wallMillis > party.dueMillis() ? Stage.OVERDUE : Stage.LOCKED;
      case SHORT -> Stage.SHORT;
      case HELD -> Stage.HELD;
      case SCHEDULED -> Stage.SCHEDULED;
      case PENDING -> Stage.PENDING;
      case SETTLED, EXPIRED, CANCELLED, IRREGULAR -> throw new IllegalStateException("not open");
    };
  }

  private static boolean matches(OpenInstructions.Query query, Brief brief) {
    Order.Settle order = brief.order();
    return query.viewer().covers(order)
        && (query.client() == null || query.client().equals(brief.client()))
        && (query.side() == null || query.side() == order.side())
        && ((query.account() == null && query.asset() == null)
            || matches(query, order.securities())
            || matches(query, order.cash()));
  }

  private static boolean matches(OpenInstructions.Query query, @Nullable Split split) {
    AccountPath account = query.account();
    return split != null
        && (query.asset() == null || query.asset().equals(split.asset()))
        && (account == null
            || split.allocations().stream().anyMatch(share -> account.contains(share.account())));
  }

  private record Payment(Attempt attempt, Holder holder, Stake stake) {}

  /** One snapshot, because nothing that it lists of a lock ever changes. */
  public Scan<Locks> locks(Locks.Query query, List<Tree> trees) {
    List<Payment> payments = new ArrayList<>();
    for (Tree tree : trees) {
      parties
          .relay(tree)
          .forEachPayment(
              (attempt, holder, stake) -> payments.add(new Payment(attempt, holder, stake)));
    }
    Shortlist<Locks.Place, Locks.Row> shortlist = new Shortlist<>(query.after(), query.limit());
    return scan(
        payments,
        payment -> {
          Stake stake = payment.stake();
          for (Stake.Share share : stake.shares()) {
            AccountPath account = share.account().path();
            if (query.accounts().covers(account)
                && (query.asset() == null || query.asset().equals(stake.asset()))) {
              Locks.Place place = new Locks.Place(account, stake.asset(), payment.attempt());
              shortlist.offer(
                  place, () -> row(place, payment.holder(), share.units(), query.viewer()));
            }
          }
          return stake.shares().size();
        },
        () -> new Locks(List.copyOf(shortlist.page().values()), shortlist.next()));
  }

  private Locks.Row row(Locks.Place place, Holder holder, long units, Subtree viewer) {
    Brief brief =
        holder instanceof Party party && viewer.covers(party.brief().order())
            ? party.brief()
            : null;
    return new Locks.Row(
        place,
        new Amount(units),
        parties.relay(place.asset().tree()).rungMillis(place.attempt().cutoff()),
        brief == null ? null : brief.client(),
        brief == null ? null : brief.reference());
  }
}
