package org.tidewater.server.http.read;

import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Wire;
import org.tidewater.ledger.view.Balances;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.side.ByteChunks;
import org.tidewater.server.http.side.DownloadReply;
import org.tidewater.server.http.side.SideJob;
import org.tidewater.server.translate.Fields;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.ObjectWriter;

/**
 * An answer that is one snapshot, however long. It is written off the loop, as an ordinary reply if
 * it is no longer than a page, and otherwise as a download.
 *
 * @param rows how long it is, counted as a page would be
 */
public record WholeListing(
    long rows, String contentType, String fileName, DownloadReply.Source source) {
  static final int ROW_BYTES = 1_000;

  /** A page of the default size may run over by its last row's holdings, or its last block. */
  private static final int MOST_ROWS_ON_THE_LOOP = 2 * Wire.DEFAULT_PAGE_SIZE;

  /**
   * The first full page of a kind builds its serializers and runs uncompiled, so it is slow too.
   */
  private static final Set<Class<?>> WRITTEN_KINDS = ConcurrentHashMap.newKeySet();

  private static final int FEW_ROWS = 200;

  private static final ObjectWriter JSON =
      Json.MAPPER.writer().without(StreamWriteFeature.AUTO_CLOSE_TARGET);

  /** Whether a listing is wanted in place of a page of it. */
  public static boolean isAskedFor(Request request) {
    boolean all = request.flag("all");
    for (String paging : List.of("cursor", "limit")) {
      if (all && request.query().containsKey(paging)) {
        throw Fields.invalid(paging, "this is for a page, and all=true has no pages");
      }
    }
    return all;
  }

  public static WholeListing json(long rows, String name, Object document) {
    return new WholeListing(
        rows,
        HttpHeaderValues.APPLICATION_JSON.toString(),
        name + ".json",
        out -> {
          try {
            JSON.writeValue(out, document);
          } catch (JacksonIOException e) {
            throw e.getCause();
          }
        });
  }

  /** Stops counting once they are more than a page. */
  static long rowsOf(BalancePage balances) {
    return balances.accounts().stream()
        .limit(Wire.MAX_PAGE_SIZE + 1)
        .mapToLong(account -> 1 + account.holdings().size())
        .sum();
  }

  static long rowsOf(Balances answer) {
    if (answer instanceof Balances.InDoubt(Balances.Page page)) {
      return rowsOf(page);
    }
    return answer instanceof Balances.Page page
        ? page.totals().size()
            + page.accounts().stream().mapToLong(account -> 1 + account.holdings().size()).sum()
        : 0;
  }

  /** {@code making} runs off the loop. Meanwhile it counts against the credential as a page. */
  public static void send(Request request, Reply reply, Supplier<WholeListing> making) {
    reply.expect(Wire.DEFAULT_PAGE_SIZE * ROW_BYTES);
    new SideJob(request.caller(), reply).write(() -> making.get().sending(request, reply));
  }

  /**
   * Sends one page of a listing. Writing out the largest would hold the loop for a tenth of a
   * second, so any thread must be able to read the document.
   */
  public static void sendPage(Request request, Reply reply, long rows, Object document) {
    boolean first = rows > FEW_ROWS && WRITTEN_KINDS.add(document.getClass());
    if (rows <= MOST_ROWS_ON_THE_LOOP && !first) {
      reply.ok(document);
    } else {
      int counted = (int) Math.min(rows, Wire.MAX_PAGE_SIZE);
      send(request, reply, () -> json(counted, "page", document));
      reply.expect((int) Math.min(rows * ROW_BYTES, Integer.MAX_VALUE));
    }
  }

  private Runnable sending(Request request, Reply reply) {
    if (rows > Wire.MAX_PAGE_SIZE) {
      return () -> new DownloadReply(request.caller(), reply, contentType, fileName).send(source);
    }
    ByteChunks pieces = new ByteChunks();
    try {
      source.writeTo(pieces);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    byte[] body = pieces.take();
    return () -> reply.bytes(HttpResponseStatus.OK, contentType, body);
  }
}
