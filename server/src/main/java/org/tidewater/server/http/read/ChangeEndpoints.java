package org.tidewater.server.http.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.StatusChange;
import org.tidewater.api.json.Wire;
import org.tidewater.files.iso.Advices;
import org.tidewater.files.iso.Market;
import org.tidewater.files.iso.Writer;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.view.Change;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.translate.ChangeViews;
import org.tidewater.server.translate.ConvertedList;
import org.tidewater.server.translate.PublishedMarket;

/** A client's feed of changes, as pages and as a stream, in JSON or in ISO 20022. */
public final class ChangeEndpoints implements EventSource<Change> {
  private static final long OLDEST = -1;

  private final Request request;
  private final Caller caller;
  private final ClientId client;
  private final boolean inIso;
  private final Reply reply;

  public ChangeEndpoints(Request request, Reply reply) {
    this.request = request;
    this.caller = request.caller();
    this.client = request.client();
    this.inIso = request.flag("iso");
    this.reply = reply;
  }

  public void page() {
    long after = request.number("after", 0, Long.MAX_VALUE, OLDEST);
    read("after", after, request.pageSize(), inIso ? this::sendInIso : this::send);
  }

  public void stream() {
    long after = ReadEndpoints.cursorOf(request);
    EventStream<?> stream = new EventStream<>(caller, client, after, this, reply);
    read(ReadEndpoints.cursorField(request), after, 0, _ -> stream.confirm());
    stream.beginEarlyIfSlow();
  }

  private void read(String field, long after, int limit, Consumer<Change.Page> next) {
    ReadEndpoints.fresh(
        caller,
        books ->
            caller.mayFollow(client, books)
                ? Optional.of(books.changes(client, after, limit))
                : Optional.<Change.Page>empty(),
        reply,
        found -> next.accept(followable(found.orElseThrow(EventPage::forbidden), field, after)));
  }

  private static Change.Page followable(Change.Page page, String field, long after) {
    if (!page.isOn()) {
      throw new ApiException(
          ErrorCode.NOT_FOUND,
          null,
          "this client's changes are not being kept; POST changes/start ('changes --start') begins that");
    } else if (page.expired()) {
      throw new ApiException(
          ErrorCode.CURSOR_EXPIRED,
          field,
          ("some changes after %d are not kept; go on from %d, which is the newest, and read what is"
                  + " open and what has ended")
              .formatted(after, page.last()));
    } else if (after > page.last()) {
      throw new ApiException(
          ErrorCode.CURSOR_AHEAD, field, "this client's newest change is " + page.last());
    }
    return page;
  }

  private void send(Change.Page page) {
    WholeListing.sendPage(
        request,
        reply,
        page.changes().size(),
        new StatusChange.Page(
            new ConvertedList<>(page.changes(), this::view),
            page.last(),
            page.revision().number()));
  }

  private void sendInIso(Change.Page page) {
    List<Change> changes = page.changes();
    reply
        .headers()
        .set(Wire.NEXT_HEADER, changes.isEmpty() ? page.last() : changes.getLast().number())
        .set(Wire.NEWEST_HEADER, page.last());
    Market market = new PublishedMarket(caller.rulebook());
    IsoReads.sendMany(
        request,
        reply,
        changes.size(),
        out -> changes.forEach(change -> advise(out, change, market)));
  }

  private void advise(Writer out, Change change, Market market) {
    int partsTold = change instanceof Change.OfInstruction one ? one.partsTold() : 0;
    Advices.write(out, view(change), partsTold, market);
  }

  private StatusChange view(Change change) {
    return ChangeViews.of(client, change);
  }

  @Override
  public long newest(LedgerReader books) {
    return books.changes(client, OLDEST, 0).last();
  }

  @Override
  public Run<Change> after(LedgerReader books, long cursor, int limit) {
    Change.Page page = books.changes(client, cursor, limit);
    return new Run<>(page.changes(), page.expired() || !page.isOn(), page.last());
  }

  @Override
  public long numberOf(Change change) {
    return change.number();
  }

  @Override
  public boolean mayLead() {
    return false;
  }

  /** In ISO 20022 an event has a line of data for each message, which may be none. */
  @Override
  public ByteBuf encode(List<Change> changes, ByteBufAllocator allocator) {
    StringBuilder events = new StringBuilder();
    for (Change change : changes) {
      events.append("id: ").append(change.number()).append('\n');
      linesOf(change).forEach(line -> events.append("data: ").append(line).append('\n'));
      events.append('\n');
    }
    return ByteBufUtil.writeUtf8(allocator, events);
  }

  private List<String> linesOf(Change change) {
    if (!inIso) {
      return List.of(Json.MAPPER.writeValueAsString(view(change)));
    }
    Market market = new PublishedMarket(caller.rulebook());
    ByteArrayOutputStream messages = new ByteArrayOutputStream();
    Writer.many(messages, out -> advise(out, change, market));
    return Writer.messagesOf(messages.toString(UTF_8));
  }
}
