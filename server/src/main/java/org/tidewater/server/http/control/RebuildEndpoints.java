package org.tidewater.server.http.control;

import io.netty.buffer.ByteBuf;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Done;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Procedure;
import org.tidewater.api.json.Suspense;
import org.tidewater.api.text.Decimals;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.ledger.suspense.SuspenseEntry;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.replica.Replica;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.read.ReadEndpoints;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.write.Write;
import org.tidewater.server.translate.Documents;
import org.tidewater.server.translate.Fields;
import org.tidewater.server.translate.Refusals;

/** Begins a rebuild, and shows and clears what it leaves open. */
public final class RebuildEndpoints {
  private static final int PAGE_ROWS = 1_000;
  private static final int HASH_DIGITS = 64;

  private RebuildEndpoints() {}

  public static void countFunds(Caller caller, ByteBuf body, Reply reply) {
    ProcedureEndpoints.requireTokenOnFile(caller);
    Integer count = Documents.read(Procedure.Funds.class, body).count();
    Replica replica = caller.replica();
    List<LedgerName> known = replica.inspect().recovery().children();
    if (replica.inspect().config().role() != Role.INSTITUTION) {
      throw Fields.invalid("count", "only an institution has funds");
    } else if (count == null) {
      throw Fields.invalid("count", "give the number of funds, or 0");
    } else if (count < known.size()) {
      throw Fields.invalid(
          "count",
          "the books know of more funds than that: %s. Count every fund that it has ever had"
              .formatted(known));
    }
    ProcedureEndpoints.requireRestoreOnRecord(caller);
    if (!replica.countFunds(count)) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE, null, "this replica does not lead books that have lost work");
    }
    reply.ok(new Done(true));
  }

  private static String whyNotRebuilt(Replica replica) {
    Recovery recovery = replica.inspect().recovery();
    if (replica.inspect().config().role() == Role.INSTITUTION
        && !Objects.equals(recovery.countedFunds(), recovery.children().size())) {
      return "an institution must be told the number of its funds, and have heard from each that it has forgotten";
    }
    return "the keeper has not shown that it has no later books; start it, even with no data, or run 'tidewater recover'";
  }

  public static void rebuild(Caller caller, Reply reply) {
    ProcedureEndpoints.requireTokenOnFile(caller);
    Replica replica = caller.replica();
    if (!replica.status().isLeader()) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE, null, "this replica does not lead; try another");
    }
    ProcedureEndpoints.requireRestoreOnRecord(caller);
    if (replica.inspect().recovery().stage() != Recovery.Stage.REBUILDING) {
      Refusal refusal = replica.inspect().rebuild().whyNot();
      if (refusal != null) {
        throw new ApiException(Refusals.of(refusal, Field.NONE));
      }
      if (!replica.rebuild()) {
        throw new ApiException(ErrorCode.UNAVAILABLE, null, whyNotRebuilt(replica));
      }
    }
    reply.ok(new Done(true));
  }

  public static void list(Request request, Reply reply) {
    HashLock cursor = request.parameter("cursor", RebuildEndpoints::hash);
    ReadEndpoints.fresh(
        request.caller(), ledger -> page(ledger.rebuild(), cursor), reply, reply::ok);
  }

  public static void allocate(Caller caller, ByteBuf body, Reply reply) {
    Suspense.Assignment asked = Documents.read(Suspense.Assignment.class, body);
    Write.submit(
        caller,
        new Clearing.Allocate(
            Fields.required("hash", asked.hash(), RebuildEndpoints::hash),
            Fields.optional("asset", asked.asset(), caller::asset),
            Fields.optional("side", asked.side(), RebuildEndpoints::side),
            Fields.required("account", asked.account(), AccountPath::new)),
        reply);
  }

  private static Direction side(String word) {
    return switch (word) {
      case "debit" -> Direction.OUT;
      case "credit" -> Direction.IN;
      default -> throw new IllegalArgumentException("must be debit or credit");
    };
  }

  public static void decide(Caller caller, ByteBuf body, Reply reply) {
    Suspense.Ruling asked = Documents.read(Suspense.Ruling.class, body);
    HashLock hash = Fields.required("hash", asked.hash(), RebuildEndpoints::hash);
    boolean settled = Fields.required("settled", asked.settled(), Function.identity());
    if (asked.asset() == null && asked.amount() == null) {
      Write.submit(caller, new Clearing.Decide(hash, settled), reply);
      return;
    } else if (!settled) {
      throw Fields.invalid("amount", "only a trade that has settled has one");
    }
    Asset asset = Fields.required("asset", asked.asset(), caller::asset);
    Leg leg =
        Fields.required(
            "amount", asked.amount(), text -> new Leg(asset, Decimals.parse(asset, text)));
    Write.submit(caller, new Clearing.StateLeg(hash, leg), reply);
  }

  private static HashLock hash(String text) {
    if (text.length() != HASH_DIGITS || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw new IllegalArgumentException("a hash is " + HASH_DIGITS + " hexadecimal digits");
    }
    return HashLock.read(new ByteReader(HexFormat.of().parseHex(text)));
  }

  /** A page never ends between two legs of one hash. */
  private static Suspense page(Rebuild rebuild, @Nullable HashLock cursor) {
    List<List<SuspenseEntry>> hashes =
        rebuild.suspense().byHashAfter(cursor).limit(PAGE_ROWS / 2).toList();
    List<Suspense.SuspendedLeg> legs =
        hashes.stream().flatMap(List::stream).map(RebuildEndpoints::view).toList();
    boolean wasRebuilt = rebuild.lostUntilMillis() != 0;
    return new Suspense(
        wasRebuilt ? Instant.ofEpochMilli(rebuild.lostFromMillis()) : null,
        wasRebuilt ? Instant.ofEpochMilli(rebuild.lostUntilMillis()) : null,
        rebuild.incomplete().stream().map(LedgerName::value).toList(),
        rebuild.suspense().size(),
        legs,
        cursor != null ? List.of() : held(rebuild).limit(PAGE_ROWS).toList(),
        hashes.size() < PAGE_ROWS / 2 ? null : legs.getLast().hash());
  }

  private static Stream<Suspense.HeldRecord> held(Rebuild rebuild) {
    return Stream.concat(
        rebuild.held().stream().map(RebuildEndpoints::view),
        rebuild.lackingAmounts().stream()
            .map(hash -> new Suspense.HeldRecord(hash.toString(), null, null, null, true, true)));
  }

  private static Suspense.SuspendedLeg view(SuspenseEntry entry) {
    Settlement settlement = entry.settlement();
    SuspenseEntry.Owner owner = entry.owner();
    return new Suspense.SuspendedLeg(
        settlement.attempt().hash().toString(),
        Json.name(settlement.kind()),
        settlement.leg().asset().code(),
        amount(settlement.leg(), settlement.direction()),
        Instant.ofEpochMilli(settlement.attempt().cutoff().epochMillis()),
        owner == null
            ? null
            : owner.split().allocations().stream()
                .map(share -> share.account().value())
                .limit(10)
                .toList());
  }

  private static Suspense.HeldRecord view(Rebuild.Held held) {
    Leg leg = held.leg();
    return new Suspense.HeldRecord(
        held.hash().toString(),
        Objects.toString(held.child(), null),
        leg == null ? null : leg.asset().code(),
        leg == null ? null : amount(leg, held.direction()),
        held.saidSettled(),
        held.isSought());
  }

  private static String amount(Leg leg, @Nullable Direction direction) {
    return (direction == Direction.OUT ? "-" : "")
        + Decimals.format(leg.asset(), leg.amount().units());
  }
}
