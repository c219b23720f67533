package org.tidewater.ledger.liquidity;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.tidewater.ledger.book.Accounts;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * All that a snapshot says of the lines, as facts that never change and are only replaced. The
 * lines keep the same facts in their own orders. So a freeze need not walk them: another thread
 * sorts the facts back into lines.
 */
final class WaitingFacts {
  static final long NO_LINE = 0;

  /** Something true of one line, or a lien. */
  sealed interface Fact permits WaitingLine.Head, Members.Member, Liens.Lien {
    /** The line's serial number. */
    long line();

    /** Where the fact is in the register. */
    int slot();
  }

  private final Rows<Fact> facts = new Rows<>(0);
  private long serial;

  /** Greater each time. Replicas agree on the order of these, and not on their values. */
  long nextSerial() {
    return ++serial;
  }

  <F extends Fact> F add(IntFunction<F> atSlot) {
    F fact = atSlot.apply(facts.add());
    facts.attach(fact.slot(), fact);
    return fact;
  }

  void remove(Fact fact) {
    facts.remove(fact.slot());
  }

  Frozen freeze(Accounts accounts) {
    Rows<Fact> frozen = facts.freeze();
    return out -> {
      Map<Long, List<Fact>> lines =
          frozen
              .slots()
              .mapToObj(frozen::attached)
              .collect(groupingBy(Fact::line, TreeMap::new, toList()));
      List<Fact> liens = requireNonNullElse(lines.remove(NO_LINE), List.of());
      out.writeList(lines.values(), (line, to) -> writeLine(line, accounts, to));
      out.writeList(sorted(liens, Liens.Lien.class, Liens.BY_LAPSE), Liens.Lien::write);
    };
  }

  Supplier<WaitReasons> freezeWaiting() {
    Rows<Fact> frozen = facts.freeze();
    return () -> {
      LongStream.Builder unfunded = LongStream.builder();
      Map<Long, Long> paused = new TreeMap<>();
      for (int slot : frozen.slots().toArray()) {
        switch (frozen.attached(slot)) {
          case Seniority.Standing standing -> unfunded.add(standing.waiter().number());
          case Pause pause -> paused.put(pause.waiter().number(), pause.endMillis());
          case WaitingLine.Head head -> {
            Turn turn = head.turn();
            if (turn != null && !turn.isWoken()) {
              unfunded.add(turn.waiter().number());
            }
          }
          case Earmarks.Earmark _, Liens.Lien _ -> {}
        }
      }
      return new Numbers(unfunded.build().sorted().toArray(), paused);
    };
  }

  @SuppressWarnings("ArrayRecordComponent") // They are never compared or changed.
  private record Numbers(long[] unfunded, Map<Long, Long> paused) implements WaitReasons {
    @Override
    public boolean isShort(long number) {
      return Arrays.binarySearch(unfunded, number) >= 0;
    }

    @Override
    public long pauseEndMillis(long number) {
      return paused.getOrDefault(number, 0L);
    }
  }

  /** As {@link WaitingLine#restore} expects it. */
  private static void writeLine(List<Fact> facts, Accounts accounts, ByteWriter out) {
    WaitingLine.Head head =
        sorted(facts, WaitingLine.Head.class, comparingLong(Fact::line)).getFirst();
    List<Seniority.Standing> standings = sorted(facts, Seniority.Standing.class, Seniority.BY_DUE);
    accounts.path(head.account()).write(out);
    head.asset().write(out);
    out.writeNullable(head.turn(), Turn::write).writeLong(head.slack());
    out.writeList(
        sorted(facts, Earmarks.Earmark.class, Earmarks.OLDEST_FIRST), Earmarks.Earmark::write);
    out.writeLong(head.flow()).writeLong(head.nextTurnFlow());
    out.writeList(standings, Seniority.Standing::write);
    out.writeList(sorted(facts, Pause.class, Pause.BY_END), Pause::write);
    out.writeLong(head.resumeMillis()).writeNullable(head.backlog(), Backlog::write);
    out.writeNullable(head.doubt(), Doubt::write);
  }

  private static <F> List<F> sorted(List<Fact> facts, Class<F> kind, Comparator<? super F> order) {
    return facts.stream().filter(kind::isInstance).map(kind::cast).sorted(order).toList();
  }
}
