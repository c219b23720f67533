package org.tidewater.ledger.context;

import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;

/**
 * What the rulebook has gained during a quarantine. A rebuilt ledger hears that ahead of the
 * requests that are sent again, so it may now take one that it had refused.
 */
public final class NewRules {
  /** Past so many, every ISIN counts as new. */
  private static final int MOST_ISINS = 10_000;

  private final Set<Long> isinStems = new TreeSet<>();
  private boolean hasNewCalendar;

  public void note(Bulletin bulletin, Rulebook before) {
    switch (bulletin) {
      case BusinessCalendar _ -> hasNewCalendar = true;
      case Bulletin.Tolerances _ -> {}
      case Bulletin.Listed(var instruments, _) ->
          instruments.stream()
              .filter(one -> before.instruments().find(one.asset()) == null)
              .limit(MOST_ISINS - isinStems.size())
              .forEach(one -> isinStems.add(one.asset().stem()));
    }
  }

  public boolean mayHaveRefused(Order order) {
    return switch (order) {
      case Order.Settle settle ->
          isNew(settle.securities()) || (hasNewCalendar && settle.date().isStated());
      case Order.Issue issue -> isNew(issue.leg().asset());
      case Order.Move move -> isNew(move.leg().asset());
      case Order.Redeem redeem -> isNew(redeem.leg().asset());
    };
  }

  private boolean isNew(@Nullable Split leg) {
    return leg != null && isNew(leg.asset());
  }

  private boolean isNew(Asset asset) {
    return asset.tree() == Tree.SECURITIES
        && (isinStems.size() == MOST_ISINS || isinStems.contains(asset.stem()));
  }

  public void clear() {
    isinStems.clear();
    hasNewCalendar = false;
  }

  public Section section() {
    return Section.flat(
        "new-rules",
        out ->
            out.writeBoolean(hasNewCalendar).writeList(isinStems, (one, to) -> to.writeLong(one)),
        in -> {
          hasNewCalendar = in.readBoolean();
          isinStems.addAll(in.readList(ByteReader::readLong));
        });
  }
}
