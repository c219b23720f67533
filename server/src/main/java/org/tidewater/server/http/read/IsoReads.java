package org.tidewater.server.http.read;

import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.tidewater.api.json.Allegement;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.Wire;
import org.tidewater.files.iso.Advices;
import org.tidewater.files.iso.Aliases;
import org.tidewater.files.iso.Market;
import org.tidewater.files.iso.Semt002;
import org.tidewater.files.iso.Sese024;
import org.tidewater.files.iso.Sese025;
import org.tidewater.files.iso.Sese028;
import org.tidewater.files.iso.Writer;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.protocol.value.Tree;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.side.ByteChunks;
import org.tidewater.server.http.side.SideJob;
import org.tidewater.server.translate.Fields;
import org.tidewater.server.translate.InstructionViews;
import org.tidewater.server.translate.PublishedMarket;

/** The endpoints that say in ISO 20022 what {@link ReadEndpoints} says in JSON. */
public final class IsoReads {
  private static final int MESSAGE_BYTES = 1_000;

  record Alias(String account, String alias) {}

  private IsoReads() {}

  public static void advice(Request request, Reply reply) {
    new LookUps(request, reply)
        .run(state -> {
          if (state.instruction() == null) {
            throw noMessage("only a trade or a transfer has a status advice");
          }
          InstructionState own = state.ofPart(request.reference().value());
          Instant now = Instant.ofEpochMilli(request.caller().replica().agreedMillis());
          send(reply, Writer.one(out -> Sese024.write(out, own, now, market(request))));
        });
  }

  public static void confirmation(Request request, Reply reply) {
    new LookUps(request, reply)
        .run(state -> {
          if (state.isDecided()) {
            throw new ApiException(
                ErrorCode.NOT_FRESH,
                null,
                requireNonNull(state.waiting()).text() + " It is confirmed once both are booked.");
          }
          if (!Sese025.confirms(state)) {
            throw noMessage("only securities that have settled have a confirmation");
          }
          Consumer<Writer> confirmations = out -> Sese025.write(out, state, market(request));
          String asked = request.reference().value();
          if (!state.ofPart(asked).reference().equals(state.reference())) {
            send(reply, Writer.one(out -> Sese025.writePart(out, state, asked, market(request))));
          } else if (Sese025.hasSeveral(state)) {
            sendMany(request, reply, messagesOf(state), confirmations);
          } else {
            send(reply, Writer.one(confirmations));
          }
        });
  }

  private static int messagesOf(InstructionState state) {
    return state.parts() != null
        ? state.parts().settled().size()
        : requireNonNull(requireNonNull(state.instruction()).securitiesAllocations()).size();
  }

  public static void notifications(Request request, Allegement.Page page, Reply reply) {
    if (page.next() != null) {
      reply.headers().set(Wire.NEXT_HEADER, page.next());
    }
    sendMany(
        request,
        reply,
        page.allegements().size(),
        out -> page.allegements().forEach(one -> Sese028.write(out, one, market(request))));
  }

  public static void advices(Request request, Reply reply) {
    long after = request.number("after", 0, Long.MAX_VALUE, 0);
    ClientId client = request.client();
    new EventPage(request, "after", after, request.pageSize(), reply)
        .read(
            request.consistency(),
            events -> {
              List<Instruction> outcomes = events.outcomes();
              reply
                  .headers()
                  .set(Wire.NEXT_HEADER, outcomes.isEmpty() ? after : outcomes.getLast().event())
                  .set(Wire.NEWEST_HEADER, events.last());
              Market market = market(request);
              sendMany(
                  request,
                  reply,
                  outcomes.stream().mapToInt(outcome -> outcome.order().weight()).sum(),
                  out -> outcomes.forEach(outcome -> advise(out, client, outcome, market)));
            });
  }

  /** One message from one snapshot: pages from different moments would not add up. */
  public static void holdings(Request request, Reply reply) {
    Caller caller = request.caller();
    AccountPath account = caller.confine("account", request.parameter("account", AccountPath::new));
    String name = account == null ? caller.replica().name().value() : account.value();
    BookRead read = new BookRead(caller, account, Tree.SECURITIES, null, Consistency.FRESH);
    read.all(
        AccountPath.MAX_SEGMENTS,
        reply,
        snapshot -> {
          Instant now = Instant.ofEpochMilli(caller.replica().agreedMillis());
          WholeListing.send(
              request,
              reply,
              () -> statement(name, snapshot.get(), now, market(request)::isFaceAmount));
        });
  }

  private static WholeListing statement(
      String account, BalancePage balances, Instant readAt, Predicate<String> isFaceAmount) {
    return new WholeListing(
        WholeListing.rowsOf(balances),
        HttpHeaderValues.APPLICATION_XML.toString(),
        "holdings.xml",
        bytes ->
            Writer.one(bytes, out -> Semt002.write(out, account, balances, readAt, isFaceAmount)));
  }

  public static void alias(Request request, Reply reply) {
    String account =
        Fields.required(
            "account", request.parameter("account", AccountPath::new), AccountPath::value);
    reply.ok(new Alias(account, Aliases.of(account)));
  }

  private static void advise(Writer out, ClientId client, Instruction outcome, Market market) {
    InstructionState state = InstructionViews.state(client, outcome, outcome.finishedMillis());
    Advices.write(out, state, Instant.ofEpochMilli(outcome.finishedMillis()), market);
  }

  /** Writes it off the loop. Until then it counts against the credential as a reply would. */
  static void sendMany(Request request, Reply reply, int count, Consumer<Writer> messages) {
    reply.expect(count * MESSAGE_BYTES);
    new SideJob(request.caller(), reply)
        .write(() -> {
          ByteChunks bytes = new ByteChunks();
          Writer.many(bytes, messages);
          byte[] body = bytes.take();
          return () -> send(reply, body);
        });
  }

  private static Market market(Request request) {
    return new PublishedMarket(request.caller().rulebook());
  }

  private static void send(Reply reply, byte[] xml) {
    reply.bytes(HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_XML, xml);
  }

  private static ApiException noMessage(String why) {
    return new ApiException(ErrorCode.NOT_FOUND, "reference", why);
  }
}
