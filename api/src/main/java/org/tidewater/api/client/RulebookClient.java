package org.tidewater.api.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.BusinessDays;
import org.tidewater.api.json.CashTolerance;
import org.tidewater.api.json.Done;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.ListedInstrument;
import tools.jackson.databind.ObjectReader;

/**
 * The calendar, the tolerances and the instruments. Any ledger shows them, a moment after the
 * depository's operator has published them there.
 */
public final class RulebookClient {
  private static final ObjectReader CALENDAR = Json.MAPPER.readerFor(BusinessDays.Current.class);
  private static final ObjectReader TOLERANCES = Json.MAPPER.readerFor(CashTolerance.Current.class);
  private static final ObjectReader INSTRUMENTS =
      Json.MAPPER.readerFor(ListedInstrument.Page.class);
  private static final ObjectReader DONE = Json.MAPPER.readerFor(Done.class);

  private final LedgerClient ledger;

  RulebookClient(LedgerClient ledger) {
    this.ledger = ledger;
  }

  public CompletableFuture<BusinessDays.Current> calendar() {
    return ledger.get(Session.Lane.LOOKUPS, "calendar", CALENDAR);
  }

  /** {@code edition} is that of the calendar which it replaces. */
  public CompletableFuture<Done> publishCalendar(BusinessDays calendar, long edition) {
    return ledger.post(new Query("calendar").with("edition", edition).toString(), calendar, DONE);
  }

  public CompletableFuture<CashTolerance.Current> tolerances() {
    return ledger.get(Session.Lane.LOOKUPS, "tolerances", TOLERANCES);
  }

  /** {@code edition} is that of the tolerances which these replace. */
  public CompletableFuture<Done> publishTolerances(List<CashTolerance> all, long edition) {
    return ledger.post(
        new Query("tolerances").with("edition", edition).toString(),
        new CashTolerance.Change(all),
        DONE);
  }

  public CompletableFuture<ListedInstrument.Page> instruments(@Nullable String cursor) {
    return ledger.get(
        Session.Lane.LOOKUPS,
        new Query("instruments").with("cursor", cursor).toString(),
        INSTRUMENTS);
  }

  /** Every page, as one. */
  public CompletableFuture<ListedInstrument.Page> allInstruments() {
    return gather(null, new ArrayList<>());
  }

  private CompletableFuture<ListedInstrument.Page> gather(
      @Nullable String cursor, List<ListedInstrument> all) {
    return instruments(cursor)
        .thenCompose(page -> {
          all.addAll(page.instruments());
          return page.next() != null
              ? gather(page.next(), all)
              : CompletableFuture.completedFuture(
                  new ListedInstrument.Page(all, page.enforced(), null));
        });
  }

  /** A page of that one, or of none. */
  public CompletableFuture<ListedInstrument.Page> instrument(String isin) {
    return ledger.get(
        Session.Lane.LOOKUPS, new Query("instruments").with("isin", isin).toString(), INSTRUMENTS);
  }

  public CompletableFuture<Done> list(List<ListedInstrument> instruments) {
    return ledger.post("instruments", new ListedInstrument.Change(instruments), DONE);
  }
}
