package org.tidewater.server.http.read;

import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.Wire;
import org.tidewater.files.iso.Aliases;
import org.tidewater.files.iso.Semt002;
import org.tidewater.files.iso.Sese024;
import org.tidewater.files.iso.Sese025;
import org.tidewater.files.iso.Writer;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.protocol.value.Tree;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.errand.Errand;
import org.tidewater.server.http.errand.Pieces;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.translate.Fields;
import org.tidewater.server.translate.InstructionViews;

/** The endpoints that say in ISO 20022 what {@link Reads} says in JSON. */
public final class IsoReads {
  private static final int MAX_PAGE_NUMBER = 99_999;
  private static final int MESSAGE_BYTES = 1_000;

  record Alias(String account, String alias) {}

  /** A statement's pages are numbered, so its cursor has the number as well as the place. */
  private record Cursor(int page, @Nullable AccountPath place) {
    static final Cursor FIRST = new Cursor(1, null);

    static Cursor parse(String text) {
      int colon = text.indexOf(':');
      if (colon < 0) {
        throw new IllegalArgumentException("must be the last page's Tidewater-Next header");
      }
      return new Cursor(
          (int) Request.parseNumber(text.substring(0, colon), 2, MAX_PAGE_NUMBER),
          new AccountPath(text.substring(colon + 1)));
    }
  }

  private IsoReads() {}

  public static void advice(Request request, Reply reply) {
    Reads.readInstruction(
        request,
        reply,
        state -> {
          if (state.instruction() == null) {
            throw noMessage("only a trade or a transfer has a status advice");
          }
          send(reply, Writer.one(out -> Sese024.write(out, state)));
        });
  }

  public static void confirmation(Request request, Reply reply) {
    Reads.readInstruction(
        request,
        reply,
        state -> {
          if (!Sese025.confirms(state)) {
            throw noMessage("only securities that have settled have a confirmation");
          }
          send(reply, Writer.one(out -> Sese025.write(out, state)));
        });
  }

  public static void advices(Request request, Reply reply) {
    long after = request.number("after", 0, Long.MAX_VALUE, 0);
    ClientId client = request.client();
    Reads.readEvents(
        request,
        "after",
        after,
        request.pageSize(),
        reply,
        events -> {
          List<Instruction> outcomes = events.outcomes();
          reply
              .headers()
              .set(Wire.NEXT_HEADER, outcomes.isEmpty() ? after : outcomes.getLast().event());
          sendLong(request, reply, () -> advise(client, outcomes));
        });
  }

  public static void holdings(Request request, Reply reply) {
    Caller caller = request.caller();
    AccountPath account = caller.confine("account", request.parameter("account", AccountPath::new));
    Cursor cursor =
        Objects.requireNonNullElse(request.parameter("cursor", Cursor::parse), Cursor.FIRST);
    String name = account == null ? caller.replica().name().value() : account.value();
    Reads.readBalances(
        new BookRead(caller, account, Tree.SECURITIES, null, Consistency.FRESH),
        new BalanceQuery(
            account,
            Tree.SECURITIES,
            null,
            AccountPath.MAX_SEGMENTS,
            cursor.place,
            request.pageSize()),
        reply,
        page -> {
          if (page.next() != null) {
            reply.headers().set(Wire.NEXT_HEADER, (cursor.page + 1) + ":" + page.next());
          }
          Instant now = Instant.ofEpochMilli(caller.replica().agreedMillis());
          sendLong(
              request,
              reply,
              () -> Writer.one(out -> Semt002.write(out, name, page, cursor.page, now)));
        });
  }

  public static void alias(Request request, Reply reply) {
    String account =
        Fields.required(
            "account", request.parameter("account", AccountPath::new), AccountPath::value);
    reply.ok(new Alias(account, Aliases.of(account)));
  }

  private static byte[] advise(ClientId client, List<Instruction> outcomes) {
    Pieces bytes = new Pieces();
    Writer.many(bytes, out -> outcomes.forEach(outcome -> advise(out, client, outcome)));
    return bytes.take();
  }

  /** Moves, issues and redemptions have no message. */
  private static void advise(Writer out, ClientId client, Instruction outcome) {
    InstructionState state = InstructionViews.state(client, outcome, outcome.finishedMillis());
    if (Sese025.confirms(state)) {
      Sese025.write(out, state);
    } else if (state.instruction() != null) {
      Sese024.write(out, state);
    }
  }

  /** Writes it off the loop. Until then it counts against the credential as a reply would. */
  private static void sendLong(Request request, Reply reply, Supplier<byte[]> writing) {
    reply.expect(request.pageSize() * MESSAGE_BYTES);
    var _ =
        new Errand(request.caller(), reply)
            .start(() -> {
              byte[] body = writing.get();
              return () -> send(reply, body);
            });
  }

  private static void send(Reply reply, byte[] xml) {
    reply.bytes(HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_XML, xml);
  }

  private static ApiException noMessage(String why) {
    return new ApiException(ErrorCode.NOT_FOUND, "reference", why);
  }
}
