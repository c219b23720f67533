package org.tidewater.files.iso;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Matching;
import org.tidewater.api.json.NearMiss;
import org.tidewater.api.json.Parts;
import org.tidewater.api.json.SettlementFail;
import org.tidewater.api.json.Waiting;
import org.tidewater.files.FileException;
import org.tidewater.files.Problem;

/**
 * Writes a status advice, which reports processing, matching and settlement apart. Every reason is
 * this party's own: none says why the other side is late.
 */
public final class Sese024 {
  private static final String VERSION = "sese.024.001.13";
  private static final String ROOT = "SctiesSttlmTxStsAdvc";
  private static final String OTHER = "OTHR";

  private Sese024() {}

  /** Only for a trade or a transfer. */
  public static void write(Writer out, InstructionState state, Instant now, Market market) {
    InstructionRequest instruction = requireNonNull(state.instruction());
    String ticket = state.ticket() == null ? null : "TICKET/" + state.ticket();
    advice(
        out,
        state.reference(),
        () -> {
          // A cash payment has no TxDtls in which its ticket could travel.
          processing(out, "PrcgSts", state, instruction.isin() == null ? ticket : null);
          if (!awaitsItsPool(state)) {
            matching(out, state, instruction);
            settlement(out, state, now, market);
          }
          if (instruction.isin() != null) {
            out.group("TxDtls", () -> details(out, unsettled(state, market), note(state, ticket)));
          }
        });
  }

  /** The standard's advice is about what has yet to settle, if anything has. */
  private static Details unsettled(InstructionState state, Market market) {
    Details whole = new Details(state, market);
    return state.status() == InstructionStatus.SETTLED
        ? whole
        : whole.remainderAfter(state.parts());
  }

  private static @Nullable String note(InstructionState state, @Nullable String ticket) {
    return state.parts() == null ? ticket : "PARTS: " + state.parts().text(state.status());
  }

  /** The same statuses, as a statement gives them. */
  static void writeStatusesOfOpen(Writer out, InstructionState state, Instant now, Market market) {
    out.group("StsAndRsn", () -> processing(out, "InstrPrcgSts", state, null));
    if (!awaitsItsPool(state)) {
      out.group("StsAndRsn", () -> matching(out, state, requireNonNull(state.instruction())));
      out.group("StsAndRsn", () -> settlement(out, state, now, market));
    }
  }

  private static boolean awaitsItsPool(InstructionState state) {
    return state.waiting() != null && state.waiting().cause() == Waiting.Cause.POOL;
  }

  public static void writeRefused(Writer out, String reference, ApiError error) {
    advice(
        out,
        reference,
        () -> {
          if (error.retry()) {
            // Not a rejection: it may have been accepted, or will be when it is sent again.
            ownStatus(out, "RTRY", error.toString());
          } else {
            out.status("PrcgSts/Rjctd", rejection(error.field(), error.code()), error.toString());
          }
        });
  }

  /**
   * Answers each instruction of a file that was refused whole. One with a message that has no fault
   * is not rejected, since another file may have brought it already.
   */
  public static void writeMalformed(Writer out, FileException refusal) {
    Map<String, List<Problem>> faults = new LinkedHashMap<>();
    refusal.references().values().forEach(reference -> faults.put(reference, new ArrayList<>()));
    for (Problem problem : refusal.problems()) {
      String reference = refusal.references().getOrDefault(problem.row(), "");
      faults.computeIfAbsent(reference, _ -> new ArrayList<>()).add(problem);
    }
    Set<String> alsoSound = new HashSet<>();
    Set<Long> faulty = refusal.problems().stream().map(Problem::row).collect(toSet());
    refusal
        .references()
        .forEach((row, reference) -> {
          if (!faulty.contains(row)) {
            alsoSound.add(reference);
          }
        });
    String elsewhere = "not carried out, for a fault in its file: " + refusal.problems().getFirst();
    faults.forEach((reference, own) ->
        advice(
            out,
            reference,
            () -> {
              if (own.isEmpty()) {
                ownStatus(out, "RTRY", elsewhere);
              } else if (alsoSound.contains(reference)) {
                ownStatus(out, "RTRY", "not carried out: " + own.getFirst());
              } else {
                own.forEach(problem -> fault(out, problem));
              }
            }));
  }

  private static void fault(Writer out, Problem problem) {
    out.group(
        "PrcgSts/Rjctd/Rsn",
        () -> {
          out.put("Cd/Cd", rejection(problem.field(), ErrorCode.MALFORMED_REQUEST));
          out.put("AddtlRsnInf", Writer.shortened(problem.toString()));
        });
  }

  /** A query that fails says nothing of its instruction, and must not read as a rejection of it. */
  static void writeQueried(Writer out, ServiceAnswer answer, Instant now, Market market) {
    switch (answer) {
      case ServiceAnswer.Done(_, var state) -> write(out, state, now, market);
      case ServiceAnswer.Rejected(var query, _, var why) ->
          advice(out, query.reference(), () -> ownStatus(out, "QRJT", why));
      case ServiceAnswer.Pending _, ServiceAnswer.Denied _ ->
          throw new IllegalArgumentException("a query is answered or rejected");
    }
  }

  /** For what passed a dry run, which must not read as an acceptance. */
  public static void writeChecked(Writer out, String reference) {
    advice(out, reference, () -> ownStatus(out, "CHCK"));
  }

  private static void advice(Writer out, String reference, Runnable statuses) {
    out.document(
        VERSION,
        ROOT,
        () -> {
          out.put("TxId/AcctOwnrTxId", Aliases.reference(reference));
          statuses.run();
        });
  }

  private static void processing(
      Writer out, String path, InstructionState state, @Nullable String note) {
    if (awaitsItsPool(state)) {
      out.status(path + "/PdgPrcg", OTHER, requireNonNull(state.waiting()).text());
    } else if (state.status() == InstructionStatus.PARTLY_SETTLED) {
      Parts parts = requireNonNull(state.parts());
      out.status(
          path + "/Canc",
          parts.rest() == InstructionStatus.CANCELLED ? "CANI" : "CANS",
          parts.text(state.status()));
    } else if (state.status() == InstructionStatus.CANCELLED) {
      out.status(path + "/Canc", "CANI", null);
    } else if (state.status() == InstructionStatus.EXPIRED) {
      boolean lackedParts = state.pool() != null && state.pool().size() != null;
      out.status(
          path + "/Canc",
          "CANS",
          lackedParts ? "its pool was not complete in time" : "it did not settle by its deadline");
    } else if (state.status() == InstructionStatus.LOST) {
      out.status(path + "/Canc", "CANS", "lost: it was open when the ledger lost work");
    } else if (state.cancelRequested() && state.waiting() != null && !state.isDecided()) {
      out.status(
          path + "/PdgCxl",
          OTHER,
          state.needsConsentToCancel()
              ? "it is cancelled once the counterparty agrees"
              : "it is cancelled if this attempt fails");
    } else if (Boolean.TRUE.equals(state.counterpartyCancelRequested()) && !hasSettled(state)) {
      out.put(path + "/CxlReqd/AddtlRsnInf", "the counterparty asks to cancel");
    } else {
      out.status(path + "/AckdAccptd", note == null ? null : OTHER, note);
    }
  }

  /**
   * By ticket, only a settlement proves that both sides stood at once. Until then the other side
   * may not have instructed, or may have cancelled even as this one locked, and no message says
   * which.
   */
  private static void matching(Writer out, InstructionState state, InstructionRequest instruction) {
    if (hasSettled(state) || state.matching() == Matching.MATCHED) {
      out.put("MtchgSts/Mtchd", "");
    } else if (state.matching() == Matching.UNMATCHED) {
      unmatched(out, state.nearMiss());
    } else if (state.matching() == Matching.UNCONFIRMED) {
      out.proprietary("MtchgSts/Prtry/PrtrySts", "UNCF");
    } else {
      out.proprietary("MtchgSts/Prtry/PrtrySts", instruction.ticket() == null ? "UNKN" : "TCKT");
    }
  }

  private static void unmatched(Writer out, @Nullable NearMiss nearest) {
    if (nearest == null) {
      out.status("MtchgSts/Umtchd", "CMIS", null);
      return;
    }
    for (NearMiss.Difference term : nearest.differences()) {
      out.group(
          "MtchgSts/Umtchd/Rsn",
          () -> {
            out.put("Cd/Cd", disagreement(term));
            out.put("AddtlRsnInf", Writer.shortened(term.text()));
          });
    }
  }

  private static String disagreement(NearMiss.Difference difference) {
    String field = difference.field();
    if ((field.equals("currency") || field.equals("amount"))
        && (difference.ours() == null || difference.theirs() == null)) {
      return "FRAP";
    }
    return switch (field) {
      case "side" -> "DELN";
      case "trade_date" -> "DTRD";
      case "common_id" -> "IIND";
      default -> term(field);
    };
  }

  /** The codes that a rejection and a disagreement share. */
  private static String term(String field) {
    return switch (field) {
      case "isin" -> "DSEC";
      case "quantity" -> "DQUA";
      case "amount" -> "DMON";
      case "currency" -> "NCRR";
      case "deadline", "settlement_date" -> "DDAT";
      default -> OTHER;
    };
  }

  private static void settlement(Writer out, InstructionState state, Instant now, Market market) {
    Waiting waiting = state.waiting();
    if (state.status() == InstructionStatus.IRREGULAR) {
      out.status("SttlmSts/Flng", OTHER, "only one leg was booked");
    } else if (hasSettled(state)) {
      // The standard's own choices are only pending and failing.
      out.proprietary("SttlmSts/Prtry/PrtrySts", "SETT");
      out.put("SttlmSts/Prtry/PrtryRsn/AddtlRsnInf", waiting == null ? null : waiting.text());
    } else if (waiting != null) {
      Details details = new Details(state, market);
      SettlementFail.Cause lastFail =
          state.businessDay() == null ? null : state.businessDay().failCause();
      String code =
          switch (waiting.cause()) {
            case OWN_SECURITIES -> "LACK";
            case OWN_CASH -> "MONY";
            case HOLD, APPROVAL -> "PREA";
            case POOL -> "LINK";
            case SETTLEMENT_DATE -> lastFail == null ? "FUTU" : overnight(lastFail);
            case OTHER_SIDE, NETWORK, REBUILD ->
                state.settlesFrom() != null && details.isBeforeItsDate(now) ? "FUTU" : OTHER;
          };
      String mark = state.consistency() == Consistency.AS_IT_STANDS ? "As it stands: " : "";
      boolean failing =
          lastFail != null
              || (waiting.cause() != Waiting.Cause.SETTLEMENT_DATE && details.isPastItsDate(now));
      String path = failing ? "SttlmSts/Flng" : "SttlmSts/Pdg";
      if (state.parts() == null || state.parts().settled().isEmpty()) {
        out.status(path, code, mark + waiting.text());
      } else {
        reason(out, path, code, mark + waiting.text());
        reason(out, path, "PART", state.parts().text(state.status()));
      }
    }
  }

  private static void reason(Writer out, String path, String code, String text) {
    out.group(
        path + "/Rsn",
        () -> {
          out.put("Cd/Cd", code);
          out.put("AddtlRsnInf", Writer.shortened(text));
        });
  }

  /**
   * Until the next business day, one that has failed keeps the reason that it had at the cut-off.
   */
  private static String overnight(SettlementFail.Cause cause) {
    return switch (cause) {
      case OWN_SECURITIES -> "LACK";
      case OWN_CASH -> "MONY";
      case OTHER_SIDE, UNMATCHED, HOLD, LATE_INSTRUCTION, LOST_WORK -> "CYCL";
    };
  }

  private static boolean hasSettled(InstructionState state) {
    return state.status() == InstructionStatus.SETTLED || state.isDecided();
  }

  private static void details(Writer out, Details details, @Nullable String ticket) {
    InstructionRequest instruction = details.instruction();
    out.put("TradId", details.description().tradeId());
    out.put("UnqTxIdr", details.description().uniqueTransactionId());
    out.put("PoolId", details.poolId());
    out.account("SfkpgAcct", instruction.securitiesAccount());
    out.put("FinInstrmId/ISIN", instruction.isin());
    details.writeQuantity(out, "SttlmQty/Qty");
    details.writeCash(out, "SttlmAmt");
    details.writeSettlementDate(out, "SttlmDt");
    out.put("TradDt/Dt/Dt", details.tradeDate());
    out.put("SctiesMvmntTp", details.movement());
    out.put("Pmt", details.payment());
    out.codes("SttlmParams/SttlmTxCond", details.description().settlementConditions());
    details.writeTransactionType(out, "SttlmParams/SctiesTxTp");
    out.put("SttlmInstrPrcgAddtlDtls", ticket);
  }

  private static String rejection(@Nullable String named, ErrorCode code) {
    String field = Objects.requireNonNullElse(named, "").replaceAll("_allocations.*", "_account");
    return switch (field) {
      case "reference" -> "REFE";
      case "trade_date" -> "DTRD";
      case "common_id" -> "IIND";
      case "pool", "linkage" -> "INVL";
      case "securities_account" -> "SAFE";
      case "cash_account" -> "CASH";
      case "deadline", "settlement_date" -> code == ErrorCode.DEADLINE_TOO_NEAR ? "LATE" : "DDAT";
      case "party", "counterparty" -> "IEXE";
      default -> term(field);
    };
  }

  private static void ownStatus(Writer out, String code, String why) {
    ownStatus(out, code);
    out.put("PrcgSts/Prtry/PrtryRsn/AddtlRsnInf", Writer.shortened(why));
  }

  private static void ownStatus(Writer out, String code) {
    out.proprietary("PrcgSts/Prtry/PrtrySts", code);
  }
}
