package org.tidewater.ledger.instruction;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.tidewater.ledger.command.FailCause;
import org.tidewater.ledger.command.Order;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What an amended instruction keeps of the versions that it has replaced.
 *
 * @param firstDeadlineMillis the first version's, which places it in the pages of a listing
 * @param replacedMillis when the last of them gave way to this one
 * @param failedDays those for which a fail is on record, earliest first
 * @param lastCause of the last of those days
 */
public record EarlierVersions(
    long firstDeadlineMillis, long replacedMillis, List<Integer> failedDays, FailCause lastCause) {

  /**
   * For the version that replaces this row. {@code failed} are the days that the row has missed.
   */
  public static EarlierVersions upTo(InstructionRow row, IntStream failed, long nowMillis) {
    EarlierVersions before = row.earlier();
    if (before == null) {
      return new EarlierVersions(
          row.instructedDeadlineMillis(), nowMillis, failed.boxed().toList(), row.failCause());
    }
    NavigableSet<Integer> days = new TreeSet<>(before.failedDays);
    failed.forEach(days::add);
    days.headSet(row.failedDay() - Order.Settle.MOST_DAYS_LATE).clear();
    return new EarlierVersions(
        before.firstDeadlineMillis,
        nowMillis,
        List.copyOf(days),
        days.higher(row.failedDay()) == null ? row.failCause() : before.lastCause);
  }

  public EarlierVersions without(int failedDay) {
    return new EarlierVersions(
        firstDeadlineMillis,
        replacedMillis,
        failedDays.stream().filter(day -> day != failedDay).toList(),
        lastCause);
  }

  public void write(ByteWriter out) {
    out.writeVarint(firstDeadlineMillis).writeVarint(replacedMillis);
    out.writeList(failedDays, (day, to) -> to.writeInt(day)).writeEnum(lastCause);
  }

  public static EarlierVersions read(ByteReader in) {
    return new EarlierVersions(
        in.readVarint(),
        in.readVarint(),
        in.readList(ByteReader::readInt),
        in.readEnum(FailCause.values()));
  }
}
