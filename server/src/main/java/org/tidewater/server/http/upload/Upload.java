package org.tidewater.server.http.upload;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.FileReport.Format;
import org.tidewater.api.json.Wire;
import org.tidewater.files.FileException;
import org.tidewater.files.Problem;
import org.tidewater.files.Total;
import org.tidewater.files.instruct.Conventions;
import org.tidewater.files.instruct.DateOrder;
import org.tidewater.files.instruct.DecimalMark;
import org.tidewater.files.instruct.Declared;
import org.tidewater.files.instruct.FileAnswers;
import org.tidewater.files.instruct.InstructionFile;
import org.tidewater.files.instruct.InstructionRow;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.context.TotalsRule;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Body;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.route.Endpoint;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.side.ByteChunks;
import org.tidewater.server.http.side.Screening;
import org.tidewater.server.http.side.SideJob;
import org.tidewater.server.memory.MemoryBudget;
import org.tidewater.server.translate.PublishedMarket;

/** One instruction file: gathered on the loop, then read, carried out and answered off it. */
public final class Upload implements Body {
  /** A file holds room that others may want, so neither it nor its answer may dawdle. */
  private static final long TRAVEL_SECONDS = 120;

  private static final long WATCH_MILLIS = 100;

  /** The reply to a file that is not well formed. */
  record Malformed(ApiError error, List<Problem> problems) {}

  private final Request request;
  private final Caller caller;
  private final Reply reply;
  private final Function<InstructionRow, Command.Instruct> commands;
  private final Function<Command.Instruct, Command.Request> claiming;
  private final OptionalLong firstCopyMillis;
  private final boolean dryRun;
  private final Format format;
  private final Conventions conventions;
  private final Map<Total, BigDecimal> totals;
  private final @Nullable Charset encoding;
  private final UploadRoom room = UploadRoom.SHARED;
  private final MemoryBudget.Lease roomTaken;
  private final ScheduledFuture<?> timer;
  private final ScheduledFuture<?> watch;
  private final ByteChunks file = new ByteChunks();
  private boolean started;

  /** Null if this replica's books may be too old to say. */
  private @Nullable TotalsRule rule;

  /** {@code commands} is called off the loop. */
  public Upload(
      Request request,
      Reply reply,
      UploadStarts starts,
      Function<InstructionRow, Command.Instruct> commands,
      Function<Command.Instruct, Command.Request> claiming) {
    this.request = request;
    this.caller = request.caller();
    this.reply = reply;
    this.commands = commands;
    this.claiming = claiming;
    firstCopyMillis = starts.of(request);
    dryRun = request.flag("dry_run");
    format = Objects.requireNonNullElse(request.choice("format", Format.values()), Format.JSON);
    conventions =
        new Conventions(
            request.choice("decimal_mark", DecimalMark.values()),
            request.choice("date_order", DateOrder.values()),
            Objects.requireNonNullElse(request.parameter("zone", Upload::zone), ZoneOffset.UTC),
            request.names("ignore_columns"),
            request.names("ignore_elements"),
            request.flag("by_name"));
    totals = totals(request);
    encoding = encoding(request);
    roomTaken =
        room.take(request.headers().getInt(HttpHeaderNames.CONTENT_LENGTH, room.maxBytes()));
    reply.noteOwnRoom();
    timer = hangUpLater();
    watch =
        reply
            .loop()
            .scheduleWithFixedDelay(
                this::makeWayForCopies, WATCH_MILLIS, WATCH_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Whether a request that is not yet authenticated asks for an upload. */
  public static boolean isAskedBy(HttpRequest head) {
    return head.method().equals(HttpMethod.POST)
        && new QueryStringDecoder(head.uri()).rawPath().endsWith("/" + Endpoint.UPLOAD.path());
  }

  @Override
  public int size() {
    return file.size();
  }

  @Override
  public boolean add(ByteBuf piece) {
    file.write(ByteBufUtil.getBytes(piece), 0, piece.readableBytes());
    return true;
  }

  @Override
  public CompletableFuture<Runnable> read() {
    return CompletableFuture.completedFuture(this::start);
  }

  private void start() {
    started = true;
    rule = caller.replica().status().isCaughtUp() ? caller.replica().inspect().totalsRule() : null;
    SideJob sideJob = new SideJob(caller, reply);
    Screening.Begun begun = Screening.begin(request, sideJob);
    var _ = sideJob.start(() -> answerOrRefuse(begun)).thenRunAsync(this::leave, reply.loop());
  }

  @Override
  public void close() {
    timer.cancel(false);
    if (!started) {
      giveBack();
    }
  }

  /** The answer needs the room until the client has taken it. */
  private void leave() {
    ScheduledFuture<?> taking = hangUpLater();
    reply.whenReleased(() -> {
      taking.cancel(false);
      giveBack();
    });
  }

  private void giveBack() {
    watch.cancel(false);
    roomTaken.close();
  }

  /** Its client sends it again to another replica, as after any lost answer. */
  private void makeWayForCopies() {
    if (room.isInTheWayOfACopy()) {
      reply.hangUp();
    }
  }

  private ScheduledFuture<?> hangUpLater() {
    return reply.loop().schedule(reply::hangUp, TRAVEL_SECONDS, TimeUnit.SECONDS);
  }

  private Runnable answerOrRefuse(Screening.Begun begun) {
    AtomicReference<byte[]> content = new AtomicReference<>(file.take());
    Screening screening = begun.of(Objects.requireNonNull(content.get()));
    ByteChunks answer = new ByteChunks();
    HttpHeaders counts;
    try {
      counts = answer(content, screening, answer);
    } catch (FileException e) {
      if (!dryRun) {
        screening.noteRefusal();
      }
      return format == Format.SESE024
          ? FileRows.rejectInIso(e, reply)
          : () -> reply.json(HttpResponseStatus.BAD_REQUEST, malformed(e.problems()));
    }
    // Joined only now that the rows are garbage.
    byte[] body = answer.take();
    return () -> {
      reply.headers().add(counts);
      // A program that only checks for 200 and no refusal must not take doubt for success.
      boolean inDoubt = counts.getInt(Wire.IN_DOUBT_HEADER, 0) > 0;
      if (inDoubt) {
        reply.headers().setInt(HttpHeaderNames.RETRY_AFTER, Wire.RETRY_AFTER_SECONDS);
      }
      reply.bytes(
          inDoubt ? HttpResponseStatus.GATEWAY_TIMEOUT : HttpResponseStatus.OK,
          contentType(),
          body);
    };
  }

  /** Takes the content, so that it is garbage once it has been read. */
  private HttpHeaders answer(AtomicReference<byte[]> content, Screening screening, ByteChunks out) {
    SideJob sideJob = screening.job();
    Declared declared =
        new Declared(
            totals,
            encoding,
            (rule != null ? rule : sideJob.read(LedgerReader::totalsRule)).required());
    FileRows steps = new FileRows(screening, firstCopyMillis);
    List<InstructionRow> rows =
        steps.read(rules ->
            InstructionFile.read(
                "file",
                Objects.requireNonNull(content.getAndSet(new byte[0])),
                conventions,
                declared,
                rules,
                room.maxRows()));
    FileClaims claims =
        request.endpoint() == Endpoint.CLAIM_FILE
            ? new FileClaims(rows, commands, caller.instruments())
            : null;
    List<InstructionRow> sent = claims == null ? rows : claims.rows();
    Function<InstructionRow, Command.Request> requests =
        claims == null ? commands::apply : claiming.compose(claims::of);
    FileAnswers answers = dryRun ? steps.rehearse(sent, requests) : steps.carryOut(sent, requests);
    if (format == Format.SESE024) {
      FileRows.failIfForOtherBooks(answers);
    }
    answers.write(format, out, new PublishedMarket(caller.rulebook()));
    return new DefaultHttpHeaders()
        .setInt(Wire.ACCEPTED_HEADER, answers.accepted())
        .setInt(Wire.REFUSED_HEADER, answers.refused())
        .setInt(Wire.PUT_OFF_HEADER, answers.putOff())
        .setInt(Wire.NOT_FOUND_HEADER, answers.notFound())
        .setInt(Wire.ENDED_HEADER, answers.ended())
        .setInt(Wire.IN_DOUBT_HEADER, answers.inDoubt());
  }

  private CharSequence contentType() {
    return switch (format) {
      case JSON -> HttpHeaderValues.APPLICATION_JSON;
      case CSV -> "text/csv; charset=utf-8";
      case SESE024 -> HttpHeaderValues.APPLICATION_XML;
    };
  }

  private Malformed malformed(List<Problem> problems) {
    String more = problems.size() == 1 ? "" : " (and " + (problems.size() - 1) + " more)";
    return new Malformed(
        ApiError.of(
            ErrorCode.MALFORMED_REQUEST,
            null,
            "nothing in this copy of the file was carried out: " + problems.getFirst() + more),
        problems);
  }

  private static Map<Total, BigDecimal> totals(Request request) {
    Map<Total, BigDecimal> totals = new EnumMap<>(Total.class);
    for (Total total : Total.values()) {
      BigDecimal figure = request.parameter(total.parameter(), total::parse);
      if (figure != null) {
        totals.put(total, figure);
      }
    }
    return totals;
  }

  private static @Nullable Charset encoding(Request request) {
    String type = request.headers().get(HttpHeaderNames.CONTENT_TYPE, "");
    return HttpUtil.getCharset(type.replace("\"", ""), null);
  }

  private static ZoneId zone(String name) {
    try {
      return ZoneId.of(name);
    } catch (DateTimeException e) {
      throw new IllegalArgumentException("must be a zone such as Europe/London", e);
    }
  }
}
