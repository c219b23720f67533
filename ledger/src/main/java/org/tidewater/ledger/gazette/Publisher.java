package org.tidewater.ledger.gazette;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.rulebook.Instrument;
import org.tidewater.ledger.rulebook.InstrumentList;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Vouchers;

/** Judges what the depository's operator asks to publish. */
public record Publisher(Context context, Book book, Gazette gazette) {
  public Result publish(Command.Publish request) {
    if (context.config().role() != Role.DEPOSITORY) {
      return new Result.Refused(Refusal.NOT_THE_DEPOSITORY, Field.NONE);
    }
    return switch (request.bulletin()) {
      case BusinessCalendar _ -> replace(context.rulebook().calendarEdition(), request);
      case Bulletin.Tolerances _ -> replace(context.rulebook().tolerancesEdition(), request);
      case Bulletin.Listed more ->
          context.rulebook().has(more) ? Result.DONE : list(more.instruments());
    };
  }

  private Result replace(long edition, Command.Publish request) {
    return new Revision(edition)
        .guard(
            request.edition(),
            context.rulebook().has(request.bulletin()),
            Field.EDITION,
            () -> gazette.publish(request.bulletin()));
  }

  /** The first listing brings with it all that is in issue, in whole units. */
  private Result list(List<Instrument> asked) {
    InstrumentList listed = context.rulebook().instruments();
    Map<Long, Instrument> news = listed.isWhole() ? new TreeMap<>() : inIssue();
    for (Instrument one : asked) {
      Instrument known = news.getOrDefault(one.asset().stem(), listed.find(one.asset()));
      if (Vouchers.isOne(one.asset())) {
        return new Result.Refused(Refusal.VOUCHER, Field.ISIN);
      } else if (known != null
          ? !known.asset().equals(one.asset())
          : hasOtherDecimals(book, one.asset())) {
        return new Result.Refused(Refusal.INSTRUMENT_CONFLICT, Field.DECIMALS);
      } else if (known != null && known.isFaceAmount() && !one.isFaceAmount()) {
        // It changes one way only, so no late copy undoes it.
        return new Result.Refused(Refusal.INSTRUMENT_CONFLICT, Field.KIND);
      }
      news.put(one.asset().stem(), one);
    }
    if (listed.size()
            + news.values().stream().filter(one -> listed.find(one.asset()) == null).count()
        > InstrumentList.LIMIT) {
      return new Result.Refused(Refusal.TOO_MANY_INSTRUMENTS, Field.NONE);
    }
    List<Instrument> all = List.copyOf(news.values());
    int from = 0;
    do {
      int to = Math.min(all.size(), from + Bulletin.MOST_ITEMS);
      gazette.publish(new Bulletin.Listed(all.subList(from, to), to == all.size()));
      from = to;
    } while (from < all.size());
    return Result.DONE;
  }

  /** Books that were rebuilt may hold an ISIN whose listing they have lost. */
  public static boolean hasOtherDecimals(Book book, Asset asset) {
    return asset.tree() == Tree.SECURITIES
        && IntStream.rangeClosed(0, Asset.MOST_DECIMALS)
            .anyMatch(
                other -> other != asset.decimals() && book.total(asset.withDecimals(other)) != 0);
  }

  private Map<Long, Instrument> inIssue() {
    Map<Long, Instrument> found = new TreeMap<>();
    book.forEachLockedTotal((asset, _) -> {
      if (asset.tree() == Tree.SECURITIES && !Vouchers.isOne(asset)) {
        found.put(asset.stem(), new Instrument(asset, false));
      }
    });
    return found;
  }
}
