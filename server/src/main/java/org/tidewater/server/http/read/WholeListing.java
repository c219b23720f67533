package org.tidewater.server.http.read;

import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Supplier;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Wire;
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

  /** {@code making} runs off the loop. Meanwhile it counts against the credential as a page. */
  public static void send(Request request, Reply reply, Supplier<WholeListing> making) {
    reply.expect(Wire.DEFAULT_PAGE_SIZE * ROW_BYTES);
    new SideJob(request.caller(), reply).write(() -> making.get().sending(request, reply));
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
