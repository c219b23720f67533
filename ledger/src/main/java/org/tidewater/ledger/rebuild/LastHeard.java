package org.tidewater.ledger.rebuild;

import java.util.Arrays;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Damage;
import org.tidewater.protocol.value.LedgerName;

/** When each link last brought a message, which bounds how far books that ran on had gone back. */
final class LastHeard {
  private final Context context;
  private final Links links;
  private long[] millis = {};

  LastHeard(Context context, Links links) {
    this.context = context;
    this.links = links;
  }

  void note(Link link) {
    set(link, context.nowMillis());
  }

  private void set(Link link, long timeMillis) {
    if (link.number() >= millis.length) {
      millis = Arrays.copyOf(millis, 2 * link.number() + 1);
    }
    millis[link.number()] = Damage.withParity(timeMillis, Long.MIN_VALUE);
  }

  private long of(Link link) {
    return link.number() < millis.length
        ? Damage.checkParity(millis[link.number()], "when a link was last heard") & Long.MAX_VALUE
        : 0;
  }

  /** Nothing has come from a child that is ahead since the books went back. */
  long wentBackToMillis(Recovery recovery) {
    long heardMillis =
        links.all().stream()
            .filter(link -> recovery.isServing() && recovery.comparison(link.neighbour()) != null)
            .mapToLong(link -> Math.max(of(link), context.upgradedMillis()))
            .max()
            .orElse(context.nowMillis());
    return Math.min(heardMillis, recovery.wentBackToMillis());
  }

  Section section() {
    return Section.flat(
        "last-heard",
        out ->
            out.writeList(
                links.all(),
                (link, _) -> {
                  link.neighbour().write(out);
                  out.writeLong(of(link));
                }),
        in -> {
          for (int left = in.readCount(); left > 0; left--) {
            set(links.get(LedgerName.read(in)), in.readLong());
          }
        });
  }
}
