package org.tidewater.server.http.control;

import io.netty.buffer.ByteBuf;
import java.time.Instant;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.Done;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Procedure;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.read.ReadEndpoints;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.write.Write;
import org.tidewater.server.translate.Conditions;
import org.tidewater.server.translate.Documents;
import org.tidewater.server.translate.Fields;
import org.tidewater.server.translate.Refusals;

/** An operator's procedures on a whole ledger. */
public final class ProcedureEndpoints {

  private final Instant startedAt = Instant.now();

  /** Unless it is to be fresh, it is answered even while the ledger serves nothing else. */
  public void condition(Request request, Reply reply) {
    if (request.choice("consistency", Consistency.values()) == Consistency.FRESH) {
      ReadEndpoints.fresh(
          request.caller(),
          _ -> Conditions.of(request.caller().replica(), startedAt, Consistency.FRESH),
          reply,
          reply::ok);
    } else {
      reply.ok(Conditions.of(request.caller().replica(), startedAt, Consistency.AS_IT_STANDS));
    }
  }

  public static void handOver(Caller caller, ByteBuf body, Reply reply) {
    Integer to = Documents.read(Procedure.HandOver.class, body).to();
    if (!caller.replica().handOver(Fields.required("to", to, Function.identity()))) {
      throw Fields.invalid("to", "the ledger has no such replica; they are counted from 0");
    }
    reply.ok(new Done(true));
  }

  public static void vouch(Caller caller, Reply reply) {
    if (caller.replica().status().phase() == ReplicaStatus.Phase.DIVERGED) {
      throw new ApiException(
          ErrorCode.DISK_DAMAGED,
          null,
          "this replica has stopped as diverged, which no vouch changes; its log says what to do");
    }
    if (!caller.replica().vouchForDisk()) {
      throw new ApiException(
          ErrorCode.DISK_DAMAGED,
          null,
          "this replica found damage on its disk, or knows that it is old or empty, so it may lack an acknowledged"
              + " write; its log says which. Bring the missing replica or keeper back, even with an empty disk, or see docs/operate/disaster.md");
    }
    reply.ok(new Done(true));
  }

  public static void vouchForClocks(Caller caller, Reply reply) {
    if (!caller.replica().vouchForClocks()) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE,
          null,
          "this replica does not lead, or its group's clocks disagree or have just been set;"
              + " if they have, restart the replicas");
    }
    reply.ok(new Done(true));
  }

  /** An issued credential will not do: the restored books may have forgotten its revocation. */
  static void requireTokenOnFile(Caller caller) {
    if (caller.issued() != null) {
      throw new ApiException(ErrorCode.FORBIDDEN, null, "this needs a token from credentials.json");
    }
  }

  public static void acceptLoss(Caller caller, Reply reply) {
    requireTokenOnFile(caller);
    if (!caller.replica().acceptLoss()) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE,
          null,
          "nothing was given up: this replica neither leads a halted ledger nor stands still on old"
              + " disks, or its keeper is silent or has later books");
    }
    reply.ok(new Done(true));
  }

  public static void excuse(Caller caller, ByteBuf body, Reply reply) {
    requireTokenOnFile(caller);
    LedgerName child = Fields.required("child", child(body), LedgerName::new);
    if (!caller.replica().status().isCaughtUp()) {
      // Its books may be an empty disk's, which wait for nobody.
      throw new ApiException(Refusals.of(Failure.UNAVAILABLE));
    }
    requireRestoreOnRecord(caller);
    Refusal refusal = caller.replica().inspect().recovery().whyNotExcusable(child);
    if (refusal != null) {
      throw new ApiException(Refusals.of(refusal, Field.CHILD));
    }
    if (!caller.replica().excuse(child)) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE, null, "this replica does not lead; try another");
    }
    reply.ok(new Done(true));
  }

  /** Books from a backup already say that they wait, but can take no word until the log does. */
  static void requireRestoreOnRecord(Caller caller) {
    if (caller.replica().inspect().recovery().stage() == Recovery.Stage.FROM_BACKUP) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE, null, "no leader has logged the restore yet; try again");
    }
  }

  public static void suspend(Request request, ByteBuf body, Reply reply) {
    close(request, Fields.required("child", child(body), LedgerName::new), reply);
  }

  public static void closeChild(Request request, ByteBuf body, Reply reply) {
    LedgerName child = Fields.required("child", child(body), LedgerName::new);
    Write.submit(request.caller(), new Command.CloseChild(child, revision(request, child)), reply);
  }

  public static void drain(Request request, Reply reply) {
    close(request, null, reply);
  }

  public static void resume(Request request, ByteBuf body, Reply reply) {
    Procedure.Resume sent = Documents.read(Procedure.Resume.class, body);
    LedgerName child = Fields.optional("child", sent.child(), LedgerName::new);
    boolean confirmsCards = Boolean.TRUE.equals(sent.cardsConfirmed());
    if (confirmsCards && child != null) {
      throw Fields.invalid("cards_confirmed", "it goes only with resuming the whole ledger");
    }
    Write.submit(
        request.caller(),
        new Command.Restrict(child, false, revision(request, child), confirmsCards),
        reply);
  }

  public static void clearAlarms(Request request, Reply reply) {
    Write.submit(
        request.caller(), new Command.ClearAlarms(request.revision(Field.ALARM_REVISION)), reply);
  }

  public static void requireTotals(Request request, boolean required, Reply reply) {
    Write.submit(
        request.caller(),
        new Command.RequireTotals(required, request.revision(Field.TOTALS_REVISION)),
        reply);
  }

  private static void close(Request request, @Nullable LedgerName child, Reply reply) {
    Write.submit(
        request.caller(), new Command.Restrict(child, true, revision(request, child)), reply);
  }

  private static Revision revision(Request request, @Nullable LedgerName child) {
    Field own = child == null ? Field.DRAIN_REVISION : Field.SUSPENSION_REVISION;
    Field other = child == null ? Field.SUSPENSION_REVISION : Field.DRAIN_REVISION;
    if (request.query().containsKey(Json.name(other))) {
      throw Fields.invalid(Json.name(other), "this request takes " + Json.name(own) + " instead");
    }
    return request.revision(own);
  }

  private static @Nullable String child(ByteBuf body) {
    return Documents.read(Procedure.Child.class, body).child();
  }
}
