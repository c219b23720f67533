package org.tidewater.files.instruct;

import static java.util.Map.entry;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tidewater.api.json.InstructionRequest.Side;
import org.tidewater.api.text.SettlementDay;
import org.tidewater.files.Claim;
import org.tidewater.files.Problems;
import org.tidewater.files.iso.Aliases;
import org.tidewater.files.iso.Element;
import org.tidewater.files.iso.Messages;
import org.tidewater.files.iso.Priorities;

/** What a settlement instruction, of any version, says in the terms of a ledger. */
final class Sese023 {
  static final Messages.Kind KIND = new Messages.Kind("sese.023", "SctiesSttlmTxInstr");
  private static final String PAYMENT = "SttlmTpAndAddtlParams/Pmt";
  private static final String DIRECTION = "SttlmAmt/CdtDbtInd";
  private static final String VALUE_DATE = "SttlmAmt/ValDt";
  private static final String UNITS = "QtyAndAcctDtls/SttlmQty/Qty/Unit";
  private static final String FACE_AMOUNT = "QtyAndAcctDtls/SttlmQty/Qty/FaceAmt";
  private static final String INTEREST = "OthrAmts/AcrdIntrstAmt";
  private static final String CONDITION = "SttlmParams/SttlmTxCond";
  private static final String NOTES = "TradDtls/SttlmInstrPrcgAddtlDtls";

  /** Where each field is. The first path is the usual one, and the rest are other versions'. */
  private static final Map<Column, List<String>> PATHS =
      Map.ofEntries(
          entry(Column.REFERENCE, List.of("TxId", "Id/Id")),
          entry(Column.SIDE, List.of("SttlmTpAndAddtlParams/SctiesMvmntTp")),
          entry(Column.ISIN, List.of("FinInstrmId/ISIN", "FinInstrmId/Id/ISIN")),
          entry(Column.QUANTITY, List.of(UNITS, FACE_AMOUNT)),
          entry(Column.ACCRUED_INTEREST, List.of(INTEREST + "/Amt")),
          entry(Column.AMOUNT, List.of("SttlmAmt/Amt")),
          entry(Column.CURRENCY, List.of("SttlmAmt/Amt/@Ccy")),
          entry(
              Column.SETTLEMENT_DATE,
              List.of("TradDtls/SttlmDt/Dt/Dt", "TradDtls/SttlmDt/Dt/DtTm")),
          entry(Column.SECURITIES_ACCOUNT, List.of("QtyAndAcctDtls/SfkpgAcct/Id")),
          entry(
              Column.CASH_ACCOUNT,
              List.of("QtyAndAcctDtls/CshAcct/Prtry", "QtyAndAcctDtls/CshAcct/IBAN")),
          entry(Column.TICKET, List.of(NOTES)),
          entry(Column.INTERNAL, List.of(NOTES)),
          entry(Column.BY_NAME, List.of(NOTES)),
          entry(Column.AMENDMENT, List.of(NOTES)),
          entry(Column.REALLOCATION, List.of(NOTES)),
          entry(Column.ALLEGEMENT, List.of(NOTES)),
          entry(Column.TRADE_DATE, List.of("TradDtls/TradDt/Dt/Dt", "TradDtls/TradDt/Dt/DtTm")),
          entry(Column.COMMON_ID, List.of("SttlmTpAndAddtlParams/CmonId")),
          entry(Column.LEAST_PART, List.of(NOTES)),
          entry(Column.WHOLE, List.of("SttlmParams/PrtlSttlmInd")),
          entry(Column.PRIORITY, List.of("SttlmParams/Prty/Nmrc")),
          entry(Column.HOLD, List.of("SttlmParams/HldInd/Ind", "SttlmParams/HldInd")));

  private static final int PLAIN_DATE_LENGTH = "2030-01-31".length();
  private static final Pattern LINE_BREAK = Pattern.compile("(?<!\\h)\\h*+\\R\\s*+");

  /** A line break joins the parts of a ticket, but at these places it parts two words. */
  private static final Pattern BREAK_BESIDE_A_MARK =
      Pattern.compile(
          "(?<=INTERNAL/\\d)\\h*+\\R\\s*+|(?<![\\s/])\\h*+\\R\\s*+(?=INTERNAL/|TICKET/)");

  private static final Pattern TICKET =
      Pattern.compile("(?:(?<!\\S)TICKET/|TICKET/(?=\\h*+tw\\d))\\h*([\\w.-]*)");
  private static final Pattern INTERNAL =
      Pattern.compile("(?<![^\\s\\h,;(])INTERNAL/([^\\s\\h,;)]*?)\\.?(?![^\\s\\h,;)])");

  /** What is left of other text may be the mark without its space, or part of some name. */
  private static final Pattern JOINED_INTERNAL = Pattern.compile("INTERNAL/\\d(?!\\w)");

  private static final Pattern BY_NAME = Pattern.compile("(?<![^\\s,;])MATCH/(NAME)(?![^\\s,;.])");
  private static final Pattern AMENDMENT = Pattern.compile("(?<![^\\s,;])AMENDMENT/([^\\s,;]+)");
  private static final Pattern REALLOCATION =
      Pattern.compile("(?<![^\\s,;])REALLOCATION/([^\\s,;]+)");
  private static final Pattern LEAST_PART = Pattern.compile("(?<![^\\s,;])LEASTPART/([^\\s,;]+)");
  private static final Pattern ALLEGEMENT = Pattern.compile("(?<![^\\s,;])ALLEGEMENT/([^\\s,;]+)");

  private static final Pattern TIME_WITH_OFFSET = Pattern.compile("[^T]*T[^Z+-]*[Z+-].*");
  private static final Pattern DECIMAL =
      Pattern.compile("\\+?(\\d{1,30}(\\.\\d{0,30})?|\\.\\d{1,30})");

  private final Element message;
  private final InstructionDraft draft;

  private Sese023(long number, Element message) {
    this.message = message;
    this.draft =
        new InstructionDraft(number, column -> PATHS.getOrDefault(column, List.of("")).getFirst());
  }

  static List<Messages.Kind> among(List<Messages.Kind> others) {
    return Stream.concat(Stream.of(KIND), others.stream()).toList();
  }

  /**
   * Gives the action each message's size, and a step that any thread may take to draft it.
   *
   * @param others kinds of message that are allowed, and for each of which {@code passing} runs
   */
  static void read(
      byte[] bytes,
      List<Messages.Kind> others,
      List<String> ignored,
      Problems problems,
      BiConsumer<Integer, Supplier<InstructionDraft>> action,
      Runnable passing,
      Consumer<Claim> claims) {
    Messages.read(
        bytes,
        among(others),
        ignored,
        problems,
        new Messages.Reader() {
          @Override
          public void message(long number, Element message) {
            if (message.name().equals(KIND.root())) {
              action.accept(message.size(), () -> new Sese023(number, message).draft(ignored));
            } else {
              passing.run();
            }
          }

          @Override
          public void claim(Claim claim) {
            claims.accept(claim);
          }
        });
  }

  private InstructionDraft draft(List<String> ignored) {
    set(Column.REFERENCE, Sese023::id);
    set(Column.SIDE, Sese023::side);
    set(Column.ISIN, UnaryOperator.identity());
    set(Column.QUANTITY, Sese023::decimal);
    set(Column.SECURITIES_ACCOUNT, Sese023::account);
    set(Column.SETTLEMENT_DATE, Sese023::date);
    set(Column.HOLD, Words::flag);
    set(Column.PRIORITY, text -> String.valueOf(Priorities.fromIso(text)));
    refuseOther(
        Column.QUANTITY,
        "QtyAndAcctDtls/SttlmQty",
        "only a number of units or a face amount can settle");
    draft.counts(!isOfABond(), isOfABond());
    if (isOfABond() && !message.all(UNITS).isEmpty()) {
      draft.refuse(FACE_AMOUNT, "stands beside a number of units");
    }
    refuseOther(Column.SETTLEMENT_DATE, "TradDtls/SttlmDt", "only a stated date can be kept to");
    refuseOther(Column.HOLD, "SttlmParams/HldInd", "say true or false");
    if ("false".equals(draft.get(Column.HOLD))
        && !message.all("SttlmParams/HldInd/Rsn").isEmpty()) {
      draft.refuse(Column.HOLD, "is false, but Rsn gives a reason to hold it");
    }
    draft.require(Column.ISIN, Column.QUANTITY, Column.SETTLEMENT_DATE);
    readPayment();
    new Sese023Parties(message, draft).read(delivers());
    readNotes();
    readMark(Column.BY_NAME, BY_NAME, _ -> "true");
    readMark(Column.AMENDMENT, AMENDMENT, Words::count);
    readMark(Column.REALLOCATION, REALLOCATION, Words::count);
    readMark(Column.LEAST_PART, LEAST_PART, Sese023::decimal);
    set(Column.WHOLE, code -> String.valueOf(code.equals("NPAR")));
    readMark(Column.ALLEGEMENT, ALLEGEMENT, UnaryOperator.identity());
    draft.readIfByName(rules -> {
      draft.set(Column.COMMON_ID, CommonIds.read(text(Column.COMMON_ID)), Sese023::id);
      set(Column.TRADE_DATE, text -> tradeDay(text, rules));
    });
    new Sese023Links(message, draft).read(ignored);
    draft.describe(Sese023Description.of(message, false), Sese023Description.of(message, true));
    checkValueDate();
    Sese023Elements.check(message, ignored, draft::refuse);
    if (message.all("SttlmParams").isEmpty()) {
      draft.refuse("parameters", "SttlmParams is missing, and every version requires it");
    }
    return draft;
  }

  private void readPayment() {
    List<String> payment = message.texts(PAYMENT);
    if (payment.equals(List.of("APMT"))) {
      set(Column.AMOUNT, Sese023::decimal);
      set(Column.CURRENCY, UnaryOperator.identity());
      set(Column.CASH_ACCOUNT, Sese023::account);
      refuseOther(Column.CASH_ACCOUNT, "QtyAndAcctDtls/CshAcct", "name the account there");
      readCashParties();
      draft.require(Column.AMOUNT, Column.CURRENCY);
      checkDirection();
      readInterest();
    } else if (!payment.equals(List.of("FREE"))) {
      draft.refuse("payment", PAYMENT + " must be there once, as APMT or FREE");
    } else if (!message.texts("SttlmAmt/Amt").stream().allMatch(text -> text.matches("[0.]+"))) {
      draft.refuse(Column.AMOUNT, "is given, but " + PAYMENT + " says that it is FREE of payment");
    } else if (message.texts(CONDITION + "/Cd").contains("UNEX")) {
      draft.refuse(CONDITION, "'UNEX': a delivery that is FREE of payment waits for no money");
    }
  }

  /** A ledger can choose this side's cash account, but the other side chooses its own. */
  private void readCashParties() {
    String own = delivers() ? "CshPties/Cdtr/CshAcct" : "CshPties/Dbtr/CshAcct";
    String other = delivers() ? "CshPties/Dbtr/CshAcct" : "CshPties/Cdtr/CshAcct";
    for (String named : texts(List.of(own + "/Prtry", own + "/IBAN"))) {
      String known = draft.get(Column.CASH_ACCOUNT);
      if (known == null) {
        draft.set(Column.CASH_ACCOUNT, named, Sese023::account);
      } else if (!known.equals(named)) {
        draft.refuse(
            own,
            Problems.quote(named) + ": the cash account is also given as " + Problems.quote(known));
      }
    }
    if (message.all(other).stream().anyMatch(Element::hasContent)) {
      draft.refuse(other, "cannot be honoured, as the other side chooses its own cash account");
    }
  }

  /** It may repeat the settlement date, or give the day of a settlement time. */
  private void checkValueDate() {
    String due = draft.get(Column.SETTLEMENT_DATE);
    for (String value : texts(List.of(VALUE_DATE + "/Dt", VALUE_DATE + "/DtTm"))) {
      try {
        String stated = date(value);
        if (due != null
            && !due.startsWith(stated)
            && !SettlementDay.parse(due).equals(SettlementDay.parse(stated))) {
          throw new IllegalArgumentException(
              "must be the settlement date, as both legs settle together");
        }
      } catch (IllegalArgumentException e) {
        draft.refuse(VALUE_DATE, Problems.quote(value) + ": " + e.getMessage());
      }
    }
  }

  private boolean isOfABond() {
    return !message.all(FACE_AMOUNT).isEmpty();
  }

  /** Interest that is owed the other way, or is in another currency, is no part of the amount. */
  private void readInterest() {
    if (isOfABond()
        && message.texts(INTEREST + "/Amt/@Ccy").equals(message.texts("SttlmAmt/Amt/@Ccy"))
        && !message.texts(INTEREST + "/CdtDbtInd").contains(delivers() ? "DBIT" : "CRDT")) {
      set(Column.ACCRUED_INTEREST, Sese023::decimal);
    }
  }

  private boolean delivers() {
    return Side.DELIVER.name().equals(draft.get(Column.SIDE));
  }

  private void checkDirection() {
    String expected = delivers() ? "CRDT" : "DBIT";
    if (draft.get(Column.SIDE) != null
        && !message.texts(DIRECTION).stream().allMatch(expected::equals)) {
      draft.refuse(
          "payment", DIRECTION + " must be " + expected + ", as cash moves against the securities");
    }
  }

  private void readNotes() {
    if (message.all(NOTES).isEmpty()) {
      return;
    }
    String lines =
        BREAK_BESIDE_A_MARK.matcher(String.join(" ", message.texts(NOTES))).replaceAll(" ");
    String notes = LINE_BREAK.matcher(lines).replaceAll("");
    Matcher internal = INTERNAL.matcher(notes);
    if (internal.find()) {
      draft.set(Column.INTERNAL, internal.group(), _ -> Words.digit(internal.group(1)));
      if (internal.find()) {
        draft.refuse(Column.INTERNAL, "has more than one INTERNAL/");
      }
    }
    String rest = internal.replaceAll(" ");
    if (JOINED_INTERNAL.matcher(rest).find()) {
      draft.refuse(
          Column.INTERNAL,
          "has INTERNAL/ joined to other text; set it apart by spaces, or reword it");
    }
    Matcher ticket = TICKET.matcher(rest);
    if (ticket.find()) {
      draft.set(Column.TICKET, ticket.group(1), UnaryOperator.identity());
      draft.require(Column.TICKET);
    }
    if (ticket.find()) {
      draft.refuse(Column.TICKET, "has more than one TICKET/");
    }
  }

  private void readMark(Column column, Pattern mark, UnaryOperator<String> plain) {
    Matcher found = mark.matcher(String.join(" ", message.texts(NOTES)));
    if (found.find()) {
      draft.set(column, found.group(1), plain);
      if (found.find()) {
        draft.refuse(column, "has " + Problems.quote(found.group()) + " after another of its kind");
      }
    }
  }

  private void set(Column column, UnaryOperator<String> plain) {
    draft.set(column, text(column), plain);
  }

  private String text(Column column) {
    List<String> texts = texts(PATHS.getOrDefault(column, List.of()));
    if (texts.size() > 1) {
      draft.refuse(column, "is there more than once");
    }
    return texts.isEmpty() ? "" : texts.getFirst();
  }

  /** All but the empty ones. */
  private List<String> texts(List<String> paths) {
    List<String> texts = new ArrayList<>(1);
    paths.forEach(path -> texts.addAll(message.texts(path)));
    texts.removeIf(String::isEmpty);
    return texts;
  }

  /** Refuses a choice that was made some other way than the one that is read. */
  private void refuseOther(Column column, String choice, String advice) {
    if (draft.get(column) == null && !message.all(choice).isEmpty()) {
      draft.refuse(column, "is missing; " + advice);
    }
  }

  static String id(String text) {
    if (text.indexOf(Messages.UNREAD) >= 0) {
      throw new IllegalArgumentException(
          "its letters are damaged, or not in the encoding of the file's first message; give a file one encoding");
    }
    if (text.length() > Aliases.MAX_ID_LENGTH) {
      throw new IllegalArgumentException(
          "ISO 20022 allows " + Aliases.MAX_ID_LENGTH + " characters");
    }
    return text;
  }

  private static String account(String text) {
    if (text.length() > Aliases.MAX_ID_LENGTH) {
      throw new IllegalArgumentException(
          "ISO 20022 allows "
              + Aliases.MAX_ID_LENGTH
              + " characters, so use what 'tidewater alias' prints");
    }
    return text;
  }

  static String side(String code) {
    return switch (code) {
      case "DELI" -> Side.DELIVER.name();
      case "RECE" -> Side.RECEIVE.name();
      default -> throw new IllegalArgumentException("expected DELI or RECE");
    };
  }

  static String decimal(String text) {
    if (!DECIMAL.matcher(text).matches()) {
      throw new IllegalArgumentException("expected digits with an optional decimal point");
    }
    return new BigDecimal(text).stripTrailingZeros().toPlainString();
  }

  /** A date is the day as it is written. A time keeps its offset, which says whose day it is. */
  private static String date(String text) {
    if (text.length() == PLAIN_DATE_LENGTH) {
      return SettlementDay.format(SettlementDay.stated(text)); // Far quicker than a formatter.
    }
    try {
      return text.contains("T")
          ? OffsetDateTime.parse(text).format(DateTimeFormatter.ISO_OFFSET_DATE_TIME)
          : LocalDate.parse(text, DateTimeFormatter.ISO_DATE).toString();
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          "expected a date such as 2030-01-31, or a time with an offset such as 2030-01-31T09:00:00Z",
          e);
    }
  }

  private static String tradeDay(String text, ApiRules rules) {
    boolean hasZone = TIME_WITH_OFFSET.matcher(text).matches();
    return date(Words.tradeDay(hasZone ? date(text) : text, hasZone, rules));
  }
}
