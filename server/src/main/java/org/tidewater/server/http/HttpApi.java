package org.tidewater.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.tidewater.api.operator.Card;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Replica;
import org.tidewater.replica.seal.LedgerKey;
import org.tidewater.server.config.Credential;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Body;
import org.tidewater.server.http.connection.BoundedDecoder;
import org.tidewater.server.http.connection.ConnectionRoom;
import org.tidewater.server.http.connection.HeadRequests;
import org.tidewater.server.http.connection.HttpConnection;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.connection.ShortBody;
import org.tidewater.server.http.connection.Spelling;
import org.tidewater.server.http.control.ApprovalEndpoints;
import org.tidewater.server.http.control.CorporateEndpoints;
import org.tidewater.server.http.control.CounterpartyEndpoints;
import org.tidewater.server.http.control.CredentialEndpoints;
import org.tidewater.server.http.control.DeskEndpoints;
import org.tidewater.server.http.control.KnownOperators;
import org.tidewater.server.http.control.LimitEndpoints;
import org.tidewater.server.http.control.MembershipEndpoints;
import org.tidewater.server.http.control.PartialEndpoints;
import org.tidewater.server.http.control.PauseEndpoints;
import org.tidewater.server.http.control.ProcedureEndpoints;
import org.tidewater.server.http.control.RebuildEndpoints;
import org.tidewater.server.http.control.RulebookEndpoints;
import org.tidewater.server.http.control.UpgradeEndpoints;
import org.tidewater.server.http.control.Upgrades;
import org.tidewater.server.http.message.MessageEndpoint;
import org.tidewater.server.http.read.ActionEndpoint;
import org.tidewater.server.http.read.ChangeEndpoints;
import org.tidewater.server.http.read.HistoryEndpoints;
import org.tidewater.server.http.read.IsoReads;
import org.tidewater.server.http.read.IsoStatements;
import org.tidewater.server.http.read.LookUps;
import org.tidewater.server.http.read.Overviews;
import org.tidewater.server.http.read.ReadEndpoints;
import org.tidewater.server.http.read.ReadSteps;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.route.Router;
import org.tidewater.server.http.upload.Upload;
import org.tidewater.server.http.upload.UploadStarts;
import org.tidewater.server.http.write.Writes;
import org.tidewater.server.metrics.ProcessUse;
import org.tidewater.server.translate.Documents;

/** The API of one event loop's replicas. */
public final class HttpApi {
  private static final int MAX_CONNECTIONS = 10_000;

  /** A client that holds room, and is quiet for this long twice running, loses its connection. */
  private static final int QUIET_SECONDS = 15;

  private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";

  private final Router router;
  private final KnownOperators knownOperators;
  private final MembershipEndpoints membership;
  private final CredentialEndpoints issuing;
  private final Function<LedgerName, String> metrics;
  private final Writes writes;
  private final UploadStarts uploadStarts;
  private final byte[] openApi = readOpenApi();
  private final ProcedureEndpoints procedures = new ProcedureEndpoints();
  private final ConnectionRoom room;
  private final Spelling spelling;
  private final UpgradeEndpoints upgrade;

  /**
   * Call it on the replicas' loop, or before that loop's first turn.
   *
   * @param credentials those of other ledgers are ignored
   * @param metrics gives one ledger's metrics as Prometheus text
   * @param descriptors how many of the process's open files its connections may be
   */
  public HttpApi(
      List<Replica> replicas,
      List<Credential> credentials,
      Function<LedgerName, String> metrics,
      KnownOperators knownOperators,
      Function<LedgerName, LedgerKey> keys,
      Upgrades upgrades,
      long descriptors,
      boolean hasSpareCore) {
    this.spelling = new Spelling(hasSpareCore);
    this.upgrade = new UpgradeEndpoints(upgrades);
    this.writes = new Writes(keys);
    this.uploadStarts = new UploadStarts(keys);
    this.room = new ConnectionRoom(Math.clamp(descriptors, 1, MAX_CONNECTIONS));
    this.membership = new MembershipEndpoints(knownOperators);
    this.issuing = new CredentialEndpoints(knownOperators);
    this.router = new Router(replicas, credentials);
    this.metrics = metrics;
    this.knownOperators = knownOperators;
  }

  /** Serves a new connection, which lives on the replicas' loop and already has its TLS handler. */
  public void configure(ChannelPipeline pipeline) {
    Channel channel = pipeline.channel();
    room.enter(channel);
    HttpConnection connection = new HttpConnection(channel, room, spelling);
    pipeline.addLast(
        // One turn's replies leave as one TLS record and one system call.
        new FlushConsolidationHandler(
            FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true),
        new IdleStateHandler(true, QUIET_SECONDS, QUIET_SECONDS, 0, TimeUnit.SECONDS),
        new BoundedDecoder(),
        new HttpResponseEncoder(),
        new HeadRequests(),
        new RequestReader(this, connection),
        connection);
  }

  Router router() {
    return router;
  }

  Card card() {
    return knownOperators.card();
  }

  byte[] openApi() {
    return openApi;
  }

  /** Where a request's body goes as it arrives. */
  Body expect(Request request, Reply reply) {
    Caller caller = request.caller();
    return switch (request.endpoint()) {
      case UPLOAD, CLAIM_FILE ->
          new Upload(
              request, reply, uploadStarts, writes.ofRows(request), writes.claiming(request));
      default -> new ShortBody(caller.quota(), body -> read(request, body, reply));
    };
  }

  private CompletableFuture<Runnable> read(Request request, ByteBuf body, Reply reply) {
    return switch (request.endpoint()) {
      case OPEN_BATCH -> writes.opens.batch(request, body, reply);
      case INSTRUCT_BATCH -> writes.instructions.batch(request, body, reply);
      case CLAIM_BATCH -> writes.claims.batch(request, body, reply);
      case DECIDE_BATCH -> writes.decisions.batch(request, body, reply);
      case MOVE_BATCH -> writes.moves.batch(request, body, reply);
      case ISSUE_BATCH -> writes.issues.batch(request, body, reply);
      case REDEEM_BATCH -> writes.redemptions.batch(request, body, reply);
      default -> CompletableFuture.completedFuture(() -> serve(request, body, reply));
    };
  }

  /** The body is lent for this call only. */
  private void serve(Request request, ByteBuf body, Reply reply) {
    Caller caller = request.caller();
    if (request.endpoint().takesNoFields()) {
      Documents.requireNoFields(body);
    }
    switch (request.endpoint()) {
      case OPEN -> writes.opens.one(request, body, reply);
      case INSTRUCT -> writes.instructions.one(request, body, reply);
      case CLAIM -> writes.claims.one(request, body, reply);
      case MOVE -> writes.moves.one(request, body, reply);
      case ISSUE -> writes.issues.one(request, body, reply);
      case REDEEM -> writes.redemptions.one(request, body, reply);
      case CANCEL -> DeskEndpoints.cancel(request, reply);
      case HOLD -> DeskEndpoints.hold(request, true, reply);
      case RELEASE -> DeskEndpoints.hold(request, false, reply);
      case PRIORITISE -> DeskEndpoints.prioritise(request, body, reply);
      case OPEN_INSTRUCTIONS -> DeskEndpoints.list(request, reply);
      case ALLEGEMENTS -> DeskEndpoints.allegements(request, reply);
      case COUNTERPARTIES, OWN_CARD, ADD_CARD, ADD_CARDS, REVOKE_CARDS, ROTATE_CARD, RETIRE_CARDS ->
          new CounterpartyEndpoints(caller, knownOperators.cardKeys(caller.replica().name()), reply)
              .serve(request, body);
      case APPROVALS -> ApprovalEndpoints.list(request, reply);
      case DECIDE -> writes.decisions.one(request, body, reply);
      case APPROVAL_RULE -> ApprovalEndpoints.rule(caller, reply);
      case SET_APPROVAL_RULE -> ApprovalEndpoints.setRule(request, body, reply);
      case ACTIONS -> ActionEndpoint.list(request, reply);
      case FAILS -> ActionEndpoint.fails(request, reply);
      case CALENDAR -> new RulebookEndpoints(request, reply).showCalendar();
      case TOLERANCES -> new RulebookEndpoints(request, reply).showTolerances();
      case INSTRUMENTS -> new RulebookEndpoints(request, reply).showInstruments();
      case PUBLISH_CALENDAR -> new RulebookEndpoints(request, reply).publishCalendar(body);
      case PUBLISH_TOLERANCES -> new RulebookEndpoints(request, reply).publishTolerances(body);
      case LIST_INSTRUMENTS -> new RulebookEndpoints(request, reply).listInstruments(body);
      case CORPORATE_ACTIONS -> new CorporateEndpoints(request, reply).list();
      case ENTITLEMENTS -> new CorporateEndpoints(request, reply).entitlements();
      case MARKET_CLAIMS -> new CorporateEndpoints(request, reply).claims();
      case ANNOUNCE_ACTION -> new CorporateEndpoints(request, reply).announce(body);
      case WITHDRAW_ACTION -> new CorporateEndpoints(request, reply).withdraw(body);
      case PAY_ACTION -> new CorporateEndpoints(request, reply).pay(body);
      case CORRECT_POSITION -> new CorporateEndpoints(request, reply).correct(body);
      case CONFIRM_POSITIONS -> new CorporateEndpoints(request, reply).confirm(body);
      case LOCKS -> DeskEndpoints.locks(request, reply);
      case WHO_AM_I -> CredentialEndpoints.whoAmI(caller, uploadStarts, reply);
      case CREDENTIALS -> CredentialEndpoints.list(caller, reply);
      case ISSUE_CREDENTIAL -> issuing.issue(caller, body, reply);
      case REVOKE_CREDENTIAL -> CredentialEndpoints.revoke(caller, body, reply);
      case CONDITION -> procedures.condition(request, reply);
      case BACKUP -> membership.backUp(request, reply);
      case UPGRADE -> upgrade.show(caller, reply);
      case SWITCH -> upgrade.begin(caller, body, reply);
      case UNSTAGE -> upgrade.cancel(caller, reply);
      case HAND_OVER -> ProcedureEndpoints.handOver(caller, body, reply);
      case CLOSE_CHILD -> ProcedureEndpoints.closeChild(request, body, reply);
      case SUSPEND -> ProcedureEndpoints.suspend(request, body, reply);
      case DRAIN -> ProcedureEndpoints.drain(request, reply);
      case RESUME -> ProcedureEndpoints.resume(request, body, reply);
      case REQUIRE_TOTALS -> ProcedureEndpoints.requireTotals(request, true, reply);
      case WAIVE_TOTALS -> ProcedureEndpoints.requireTotals(request, false, reply);
      case CLEAR_ALARMS -> ProcedureEndpoints.clearAlarms(request, reply);
      case UPLOAD,
          CLAIM_FILE,
          CLAIM_BATCH,
          DECIDE_BATCH,
          OPEN_BATCH,
          INSTRUCT_BATCH,
          MOVE_BATCH,
          ISSUE_BATCH,
          REDEEM_BATCH ->
          throw new IllegalStateException("a file or a batch has a reader of its own");
      case MESSAGES -> new MessageEndpoint(request, reply, writes.ofRows(request)).serve(body);
      case ALLEGEMENT_NOTIFICATIONS ->
          DeskEndpoints.allegements(
              request, reply, page -> IsoReads.notifications(request, page, reply));
      case ADVICE -> IsoReads.advice(request, reply);
      case CONFIRMATION -> IsoReads.confirmation(request, reply);
      case ADVICES -> IsoReads.advices(request, reply);
      case HOLDINGS -> IsoReads.holdings(request, reply);
      case PENDING -> IsoStatements.pending(request, reply);
      case ALIAS -> IsoReads.alias(request, reply);
      case INTRODUCTION -> membership.introduce(caller, reply);
      case ADMIT -> membership.admit(caller, body, reply);
      case PUBLISH_CARD -> membership.publish(body, reply);
      case PEERS -> membership.peers(caller, reply);
      case LOOK_UP -> new LookUps(request, reply).run();
      case EVENTS -> ReadEndpoints.events(request, reply);
      case EVENT_STREAM -> ReadEndpoints.eventStream(request, reply);
      case CHANGES -> new ChangeEndpoints(request, reply).page();
      case CHANGE_STREAM -> new ChangeEndpoints(request, reply).stream();
      case START_CHANGES -> DeskEndpoints.watch(request, true, reply);
      case STOP_CHANGES -> DeskEndpoints.watch(request, false, reply);
      case BALANCES -> ReadEndpoints.balances(request, reply);
      case BALANCE_TREE -> Overviews.balanceTree(request, reply);
      case SENDERS -> Overviews.senders(request, reply);
      case NEIGHBOURS -> ReadSteps.take(caller, reply, () -> membership.neighbours(caller, reply));
      case FINISHED -> HistoryEndpoints.finished(request, reply);
      case STATEMENT -> HistoryEndpoints.statement(request, reply);
      case AUDIT -> HistoryEndpoints.auditExport(request, reply);
      case STATUS -> ReadSteps.take(caller, reply, () -> ReadEndpoints.status(request, reply));
      case HEALTH -> ReadEndpoints.health(request, reply);
      case LEADER -> ReadEndpoints.leader(request, reply);
      case PROCESS -> reply.ok(ProcessUse.figures(caller.replica().status().term()));
      case METRICS -> ReadSteps.take(caller, reply, () -> sendMetrics(caller, reply));
      case RAISE_LIMIT -> LimitEndpoints.raise(caller, body, reply);
      case PREPARE_RAISE -> LimitEndpoints.prepare(caller, body, reply);
      case PAUSE -> PauseEndpoints.show(request, reply);
      case SET_PAUSE -> PauseEndpoints.set(request, body, reply);
      case PARTIALS -> PartialEndpoints.show(request, reply);
      case SET_PARTIALS -> PartialEndpoints.set(request, body, reply);
      case EXCUSE -> ProcedureEndpoints.excuse(caller, body, reply);
      case COUNT_FUNDS -> RebuildEndpoints.countFunds(caller, body, reply);
      case REBUILD -> RebuildEndpoints.rebuild(caller, reply);
      case SUSPENSE -> RebuildEndpoints.list(request, reply);
      case ALLOCATE -> RebuildEndpoints.allocate(caller, body, reply);
      case DECIDE_HELD -> RebuildEndpoints.decide(caller, body, reply);
      case ACCEPT_LOSS -> ProcedureEndpoints.acceptLoss(caller, reply);
      case VOUCH -> ProcedureEndpoints.vouch(caller, reply);
      case VOUCH_FOR_CLOCKS -> ProcedureEndpoints.vouchForClocks(caller, reply);
    }
  }

  private void sendMetrics(Caller caller, Reply reply) {
    LedgerName name = caller.replica().name();
    String page = metrics.apply(name) + caller.ledger().refusals().scrape(name);
    reply.bytes(HttpResponseStatus.OK, PROMETHEUS_TEXT, page.getBytes(UTF_8));
  }

  private static byte[] readOpenApi() {
    try (InputStream document = HttpApi.class.getResourceAsStream("openapi.json")) {
      return requireNonNull(document).readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
