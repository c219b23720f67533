package org.tidewater.ledger.listing;

import static java.util.Objects.requireNonNull;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.FreeBalances;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.instruction.Details;
import org.tidewater.ledger.instruction.EarlierVersions;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.matching.NearMisses;
import org.tidewater.ledger.naming.Naming;
import org.tidewater.ledger.naming.Revocations;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.view.OpenInstructions;
import org.tidewater.ledger.view.OpenInstructions.Cursor;
import org.tidewater.ledger.view.OpenInstructions.Stage;
import org.tidewater.ledger.view.OpenInstructions.Urgency;
import org.tidewater.ledger.view.Scan;
import org.tidewater.protocol.value.Direction;

/**
 * Lists a ledger's open instructions for those who may see it. Each page takes one pass over them,
 * in short steps.
 */
public final class OpenWorkLister {
  private static final int WEIGHT_A_STEP = 2_500;

  private final Book book;
  private final InstructionTable table;
  private final InstructionViews views;
  private final Naming naming;
  private final Revocations revocations;

  public OpenWorkLister(
      Book book,
      InstructionTable table,
      InstructionViews views,
      Naming naming,
      Revocations revocations) {
    this.book = book;
    this.table = table;
    this.views = views;
    this.naming = naming;
    this.revocations = revocations;
  }

  /**
   * Of those that are open now, each is counted and listed as it stands when the scan reaches it.
   * {@code wallMillis} judges what is overdue.
   */
  public Scan<OpenInstructions> open(OpenInstructions.Query query, long wallMillis) {
    PagePicker picker =
        new PagePicker(Objects.requireNonNullElse(query.after(), Cursor.START), query.limit());
    Tally counts = new Tally();
    Rows<Details> rows = table.rows();
    long lastNumber = table.lastNumber();
    return scan(
        rows.slots().iterator(),
        slot -> {
          InstructionRow row = rows.has(slot) ? new InstructionRow(rows, slot) : null;
          if (row == null || row.isFinished() || row.number() > lastNumber) {
            return 1;
          }
          Stage stage = count(row, views.waitOf(row), query, wallMillis, counts);
          if (stage != null) {
            picker.offer(urgency(stage, row), () -> views.inFull(row, query.viewer()));
          }
          return row.weight();
        },
        () -> picker.page(counts.byStage, counts.carried));
  }

  /** All that the query matches, as they are now. Any thread may take the answer, once. */
  public Supplier<OpenInstructions> allOpen(OpenInstructions.Query query, long wallMillis) {

    long nowMillis = views.nowMillis();
    Rows<Details> frozen = table.rows().freeze();
    NearMisses nearMisses = naming.matching().allegements().frozenNearMisses();
    ToIntFunction<InstructionRow> holdsOwed = revocations.frozenHoldsOwed();
    Predicate<InstructionRow> isRevoked = naming.frozenIsRevoked();
    FreeBalances balances = book.frozenFreeBalances();
    Predicate<InstructionRow> isCovered =
        row ->
            balances.covers(
                requireNonNull(row.order().gives()).totalling(row.units(Direction.OUT)));
    return () -> {
      List<Listed> listed = new ArrayList<>();
      Tally counts = new Tally();
      for (int slot : frozen.slots().toArray()) {
        InstructionRow row = new InstructionRow(frozen, slot);
        InstructionViews.Wait wait =
            InstructionViews.waitOf(row, nowMillis, isCovered)
                .owing(holdsOwed.applyAsInt(row), row)
                .ifRevoked(isRevoked, row);
        Stage stage = row.isFinished() ? null : count(row, wait, query, wallMillis, counts);
        if (stage != null) {
          listed.add(new Listed(urgency(stage, row), slot, wait));
        }
      }
      listed.sort(Comparator.comparing(Listed::urgency));
      return new OpenInstructions(
          rowsOf(listed, frozen, nearMisses, query.viewer()), counts.byStage, counts.carried, null);
    };
  }

  private static final class Tally {
    final Map<Stage, Integer> byStage = new EnumMap<>(Stage.class);
    int carried;
  }

  private record Listed(Urgency urgency, int slot, InstructionViews.Wait waits) {}

  /** All the rows at once would take as much heap again as the parties, so each is made in turn. */
  private List<OpenInstructions.Row> rowsOf(
      List<Listed> listed, Rows<Details> frozen, NearMisses nearMisses, Subtree viewer) {
    return new AbstractList<>() {
      @Override
      public OpenInstructions.Row get(int index) {
        Listed one = listed.get(index);
        InstructionRow row = new InstructionRow(frozen, one.slot());
        return new OpenInstructions.Row(
            one.urgency(), views.inFull(row, one.waits(), nearMisses, viewer));
      }

      @Override
      public int size() {
        return listed.size();
      }
    };
  }

  /** Counts a party that the query matches, and gives its stage if it is to be listed too. */
  private @Nullable Stage count(
      InstructionRow row,
      InstructionViews.Wait wait,
      OpenInstructions.Query query,
      long wallMillis,
      Tally counts) {
    if (!matches(query, row)) {
      return null;
    }
    Stage stage = stage(row, wait.status(), wallMillis);
    counts.byStage.merge(stage, 1, Integer::sum);
    counts.carried += stage == Stage.SCHEDULED && row.failedDay() != 0 ? 1 : 0;
    return query.stages().contains(stage) ? stage : null;
  }

  private static Urgency urgency(Stage stage, InstructionRow row) {
    return new Urgency(stage, row.instructedDeadlineMillis(), place(row));
  }

  private static OpenInstructions.Place place(InstructionRow row) {
    EarlierVersions earlier = row.earlier();
    return new OpenInstructions.Place(
        earlier == null ? row.instructedDeadlineMillis() : earlier.firstDeadlineMillis(),
        row.client(),
        row.reference());
  }

  /** {@code visit} returns the weight of the item that it was given. */
  static <E, T> Scan<T> scan(Iterator<E> rest, ToIntFunction<E> visit, Supplier<T> answer) {
    return () -> {
      for (int weight = 0; weight < WEIGHT_A_STEP && rest.hasNext(); ) {
        weight += visit.applyAsInt(rest.next());
      }
      return rest.hasNext() ? Optional.empty() : Optional.of(answer.get());
    };
  }

  private Stage stage(InstructionRow row, Status status, long wallMillis) {
    return switch (status) {
      case LOCKED -> wallMillis > views.dueMillis(row) ? Stage.OVERDUE : Stage.LOCKED;
      case SHORT -> Stage.SHORT;
      case HELD -> Stage.HELD;
      case SCHEDULED -> Stage.SCHEDULED;
      case PENDING -> Stage.PENDING;
      case SETTLED, EXPIRED, CANCELLED, IRREGULAR, LOST, PARTLY_SETTLED ->
          throw new IllegalStateException("not open");
    };
  }

  private static boolean matches(OpenInstructions.Query query, InstructionRow row) {
    Order.Settle order = row.order();
    return query.viewer().covers(order)
        && (query.client() == null || query.client().equals(row.client()))
        && (query.matched() == null || (row.isByName() && query.matched() == row.isMatched()))
        && (query.side() == null || query.side() == order.side())
        && ((query.account() == null && query.asset() == null)
            || matches(query, order.securities())
            || matches(query, order.cash()));
  }

  private static boolean matches(OpenInstructions.Query query, @Nullable Split split) {
    AccountPath account = query.account();
    return split != null
        && (query.asset() == null || query.asset().hasCodeOf(split.asset()))
        && (account == null
            || split.allocations().stream().anyMatch(share -> account.contains(share.account())));
  }
}
