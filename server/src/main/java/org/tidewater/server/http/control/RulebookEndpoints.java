package org.tidewater.server.http.control;

import io.netty.buffer.ByteBuf;
import java.util.function.Function;
import org.tidewater.api.json.BusinessDays;
import org.tidewater.api.json.CashTolerance;
import org.tidewater.api.json.ListedInstrument;
import org.tidewater.api.text.AssetCodes;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.protocol.value.Asset;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.read.ReadEndpoints;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.write.Write;
import org.tidewater.server.translate.CalendarViews;
import org.tidewater.server.translate.Documents;
import org.tidewater.server.translate.RulebookViews;

/** Shows the calendar, the tolerances and the instruments, and at the depository publishes them. */
public record RulebookEndpoints(Request request, Reply reply) {
  public void showCalendar() {
    show(ledger -> CalendarViews.view(ledger, nowMillis()));
  }

  public void showTolerances() {
    show(ledger -> RulebookViews.tolerances(ledger.rulebook()));
  }

  public void showInstruments() {
    Asset isin = request.parameter("isin", AssetCodes::isin);
    Asset after = request.parameter("cursor", AssetCodes::isin);
    int limit = Math.min(request.pageSize(), Bulletin.MOST_ITEMS);
    show(ledger -> RulebookViews.page(ledger.rulebook().instruments(), isin, after, limit));
  }

  public void publishCalendar(ByteBuf body) {
    publish(
        CalendarViews.calendar(Documents.read(BusinessDays.class, body), nowMillis()),
        request.revision(Field.EDITION));
  }

  public void publishTolerances(ByteBuf body) {
    publish(
        RulebookViews.tolerances(Documents.read(CashTolerance.Change.class, body).tolerances()),
        request.revision(Field.EDITION));
  }

  public void listInstruments(ByteBuf body) {
    publish(
        RulebookViews.listed(Documents.read(ListedInstrument.Change.class, body).instruments()),
        Revision.ANY);
  }

  private void show(Function<LedgerReader, Object> view) {
    ReadEndpoints.fresh(request.caller(), view, reply, reply::ok);
  }

  private void publish(Bulletin bulletin, Revision edition) {
    Write.submit(request.caller(), new Command.Publish(bulletin, edition), reply);
  }

  private long nowMillis() {
    return request.caller().replica().agreedMillis();
  }
}
