package org.tidewater.api.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaders;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.FileReport;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.WhoAmI;
import org.tidewater.api.json.Wire;

/** A ledger's files: instructions in as CSV or sese.023, and ISO 20022 messages out. */
public final class FileClient {
  /** For a large file to travel and be read, and for the ledger's own retries. */
  private static final Duration UPLOAD_ALLOWANCE = Duration.ofSeconds(3L * Wire.FILE_RETRY_SECONDS);

  private static final Pattern FIRST_FAULT = Pattern.compile("<Rjctd>.*?<AddtlRsnInf>([^<]*)<");

  /** A file from the ledger, and what its headers say of it. */
  public static final class Answer {
    private final byte[] bytes;
    private final HttpHeaders headers;

    /** The rows that were put off, if an earlier copy of the file went unanswered. */
    private final int doubted;

    private Answer(byte[] bytes, HttpHeaders headers, boolean afterDoubt) {
      this.doubted = afterDoubt ? headers.getInt(Wire.PUT_OFF_HEADER, 0) : 0;
      this.bytes = bytes;
      this.headers = headers;
    }

    public byte[] bytes() {
      return bytes;
    }

    public String text() {
      return new String(bytes(), UTF_8);
    }

    /** How many of an upload's instructions the ledger holds, or would in a dry run. */
    public int accepted() {
      return headers.getInt(Wire.ACCEPTED_HEADER, 0);
    }

    /** How many of those had been cancelled, or had otherwise ended without settling. */
    public int ended() {
      return headers.getInt(Wire.ENDED_HEADER, 0);
    }

    /** How many of an upload's instructions the ledger did not take. */
    public int refused() {
      return headers.getInt(Wire.REFUSED_HEADER, 0) - doubted;
    }

    /** How many of those were claims for which no neighbour has proved a leg. */
    public int notFound() {
      return headers.getInt(Wire.NOT_FOUND_HEADER, 0);
    }

    /** How many may or may not take effect. Sending the file again is safe. */
    public int inDoubt() {
      return headers.getInt(Wire.IN_DOUBT_HEADER, 0) + doubted;
    }

    /**
     * Above 0 if the file is malformed. Nothing in it was carried out, and each advice says why.
     */
    public int problems() {
      return headers.getInt(Wire.PROBLEMS_HEADER, 0);
    }

    /** Where to go on from: the last event in advices, or the cursor of more allegements. */
    public @Nullable String next() {
      return headers.get(Wire.NEXT_HEADER);
    }

    /** Whether advices end at the newest event. A page may end before both that and its limit. */
    public boolean isLast() {
      return Objects.equals(next(), headers.get(Wire.NEWEST_HEADER));
    }
  }

  private final Session session;

  FileClient(Session session) {
    this.session = session;
  }

  /**
   * {@code options} are the endpoint's parameters, such as {@code dry_run}, {@code count} and
   * {@code control_total}. It fails with {@code unknown_outcome} if any row is in doubt. Each call
   * is a new try of the rows that were refused before it began.
   */
  public CompletableFuture<Answer> upload(byte[] file, Map<String, String> options) {
    return offer(file, options)
        .thenApply(answer -> {
          if (answer.inDoubt() > 0) {
            throw new ApiException(FileReport.doubt(answer.inDoubt()));
          } else if (answer.problems() > 0) {
            throw new ApiException(malformed(answer));
          }
          return answer;
        });
  }

  /**
   * As {@link #upload}, but gives the answer even if some rows are in doubt, or if it has sese.024
   * rejections of a malformed file.
   */
  public CompletableFuture<Answer> offer(byte[] file, Map<String, String> options) {
    return send(query("files", options), file);
  }

  /**
   * Has each row of a file from before a loss {@linkplain LedgerClient#claim claim} its legs. The
   * options and the answer are those of {@link #offer}.
   */
  public CompletableFuture<Answer> claim(byte[] file, Map<String, String> options) {
    return send(query("claims/files", options), file);
  }

  private CompletableFuture<Answer> send(Query path, byte[] file) {
    Call<WhoAmI> first = Call.whoAmI(session, Session.Lane.FILES);
    return first
        .start(UPLOAD_ALLOWANCE)
        .thenCompose(me ->
            answerTo(
                call(Call.newTry(path, me), file)
                    .begunAt(first.replyHeaders().get(Wire.BEGAN_HEADER)),
                UPLOAD_ALLOWANCE));
  }

  /**
   * Has sese.023, sese.020, sese.021 and sese.030 messages carried out in order. The answer has a
   * sese.024, sese.027 or sese.031 for each, and counts those that were accepted and refused.
   */
  public CompletableFuture<Answer> sendMessages(byte[] messages, Consistency ofQueries) {
    return sendMessages(messages, Map.of("consistency", Json.name(ofQueries)));
  }

  /** {@code options} are the endpoint's parameters, such as {@code by_name}. */
  public CompletableFuture<Answer> sendMessages(byte[] messages, Map<String, String> options) {
    return send(query("messages", options), messages);
  }

  /** A page of sese.028 messages. {@code cursor} is the last page's {@link Answer#next}. */
  public CompletableFuture<Answer> allegements(@Nullable String cursor) {
    return get(new Query("allegements/notifications").with("cursor", cursor).toString());
  }

  /** An instruction's status as a sese.024. */
  public CompletableFuture<Answer> advice(String reference) {
    return advice(reference, Consistency.FRESH);
  }

  public CompletableFuture<Answer> advice(String reference, Consistency consistency) {
    return get(
        new Query(DeskClient.instructionPath(reference) + "/advice")
            .with("consistency", consistency)
            .toString());
  }

  /** A settled instruction as a sese.025, or for a block one for each securities account. */
  public CompletableFuture<Answer> confirmation(String reference) {
    return get(DeskClient.instructionPath(reference) + "/confirmation");
  }

  /** A sese.025 or a sese.024 for each outcome that follows the event numbered {@code after}. */
  public CompletableFuture<Answer> advices(long after, int limit) {
    return advices(after, limit, Consistency.FRESH);
  }

  /** As it stands, it works while a parent is cut off, and may lack the newest outcomes. */
  public CompletableFuture<Answer> advices(long after, int limit, Consistency consistency) {
    return get(
        new Query("advices")
            .with("after", after)
            .with("limit", limit)
            .with("consistency", consistency)
            .toString());
  }

  /** A page of the {@linkplain ChangeClient changes} after that number, or null for the oldest. */
  public CompletableFuture<Answer> changes(@Nullable Long after) {
    return get(new Query("changes").with("after", after).with("iso", true).toString());
  }

  /**
   * A semt.002. {@code options} are the endpoint's parameters. {@link SnapshotClient#holdings}
   * streams one of any size.
   */
  public CompletableFuture<Answer> holdings(Map<String, String> options) {
    return get(query("holdings", options).toString());
  }

  private CompletableFuture<Answer> get(String path) {
    return answerTo(call(path, null), Duration.ZERO);
  }

  private Call<byte[]> call(String path, byte @Nullable [] body) {
    return new Call<>(session, Session.Lane.FILES, path, body, Function.identity());
  }

  private static CompletableFuture<Answer> answerTo(Call<byte[]> call, Duration allowance) {
    return call.start(allowance)
        .thenApply(bytes -> {
          Answer answer = new Answer(bytes, call.replyHeaders(), call.isInDoubt());
          // An earlier copy may have met other rules, and been carried out.
          if (answer.problems() > 0 && call.isInDoubt()) {
            throw new ApiException(call.qualified(malformed(answer)));
          }
          return answer;
        });
  }

  private static ApiError malformed(Answer answer) {
    Matcher first = FIRST_FAULT.matcher(answer.text());
    return ApiError.of(
        ErrorCode.MALFORMED_REQUEST,
        null,
        "nothing in this copy of the file was carried out"
            + (first.find() ? ": " + first.group(1) : ""));
  }

  private static Query query(String endpoint, Map<String, String> options) {
    Query path = new Query(endpoint);
    options.forEach(path::with);
    return path;
  }
}
