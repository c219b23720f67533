package org.tidewater.ledger.corporate;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.rulebook.Instrument;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionStage;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Vouchers;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** The depository's part: it announces, records and pays, and seals each notice of that. */
final class Depository {
  private final Context context;
  private final Book book;
  private final Register register;
  private final Notices notices;

  /** The {@link HolderCode} of the one child that buys each voucher. */
  private final Map<Asset, Integer> payers = new TreeMap<>();

  /** The announced payment times that a moved record time has reached, and may leave again. */
  private final Map<ActionId, Long> overtakenPayments = new TreeMap<>();

  /** The first record time that is still to be reached. */
  private long nextRecordMillis = Timers.NEVER;

  Depository(Context context, Book book, Register register, Notices notices) {
    this.context = context;
    this.book = book;
    this.register = register;
    this.notices = notices;
  }

  /** Null if it is new and sound. */
  @Nullable Result judge(CorporateAction.Announce request) {
    ActionTerms terms = request.terms();
    Distribution known = register.find(terms.id());
    if (known != null) {
      Link payer = payerOf(known);
      return known.terms().equals(terms)
              && payer != null
              && payer.neighbour().equals(request.payingLedger())
          ? Result.DONE
          : new Result.Refused(Refusal.ACTION_CONFLICT, Field.ACTION);
    } else if (register.wasUsed(terms.id())) {
      return new Result.Refused(Refusal.ACTION_CONFLICT, Field.ACTION);
    }
    Instrument listed = context.rulebook().instruments().find(terms.security());
    if (listed != null && !listed.asset().equals(terms.security())) {
      return new Result.Refused(Refusal.JUST_LISTED, Field.NONE);
    } else if (listed == null && book.total(terms.security()) == 0) {
      return new Result.Refused(Refusal.UNKNOWN_INSTRUMENT, Field.ISIN);
    } else if (terms.recordMillis()
        <= context.nowMillis() + context.ladder().furthestCutoffMillis()) {
      // An attempt with a later cut-off may have settled already.
      return new Result.Refused(Refusal.RECORD_TIME_TOO_NEAR, Field.RECORD_TIME);
    } else if (terms.exDay() != 0
        && terms.exDay() < context.rulebook().calendar().dayAt(context.nowMillis())) {
      return new Result.Refused(Refusal.EX_DATE_PASSED, Field.EX_DATE);
    } else if (notices.children().stream()
            .noneMatch(child -> child.neighbour().equals(request.payingLedger()))
        || context.closures().hasLeft(request.payingLedger())) {
      return new Result.Refused(Refusal.NOT_A_CHILD, Field.PAYING_LEDGER);
    } else if (!context.seals().hasKey()) {
      return new Result.Refused(Refusal.OVERLOADED, Field.NONE);
    }
    return register.all().size() < Register.LIMIT
        ? null
        : new Result.Refused(Refusal.TOO_MANY_ACTIONS, Field.NONE);
  }

  @Nullable Result judgeWithdrawal(Distribution one) {
    return switch (one.stage()) {
      case ANNOUNCED, RECORDED -> null;
      case WITHDRAWN -> Result.DONE;
      case DUE -> new Result.Refused(Refusal.ACTION_PAID, Field.ACTION);
    };
  }

  @Nullable Result judgePayment(Distribution one, long total) {
    if (one.stage() == ActionStage.WITHDRAWN) {
      return new Result.Refused(Refusal.ACTION_WITHDRAWN, Field.ACTION);
    } else if (one.stage() == ActionStage.ANNOUNCED) {
      return new Result.Refused(Refusal.NOT_RECORDED, Field.ACTION);
    } else if (!one.hasEnded() && context.aftermath().unbooked(one.terms().security()) != 0) {
      return new Result.Refused(Refusal.IN_SUSPENSE, Field.NONE);
    }
    long owed = one.hasEnded() ? one.paid : one.terms().proceedsOf(one.positions().sum());
    if (total != owed) {
      return new Result.Refused(Refusal.WRONG_TOTAL, Field.TOTAL);
    } else if (one.isApproved || one.stage() == ActionStage.DUE) {
      return Result.DONE;
    }
    return total < Long.MAX_VALUE - book.total(one.voucher())
        ? null
        : new Result.Refused(Refusal.TOO_LARGE, Field.TOTAL);
  }

  Message.Notice announcement(CorporateAction.Announce request) {
    int payer = HolderCode.of(request.payingLedger());
    int series = seriesOf(payer, request.terms().currency());
    return sealed(request.terms(), ActionStage.ANNOUNCED, series, payer);
  }

  /**
   * A record time that is its day's last cut-off follows that, while the new one is far enough off.
   * Null if it stays.
   */
  Message.@Nullable Notice movedWithItsCutOff(Distribution one, BusinessCalendar before) {
    BusinessCalendar calendar = context.rulebook().calendar();
    long oldMillis = one.terms().recordMillis();
    int day = before.dayAt(oldMillis);
    long millis = calendar.recordMillis(day);
    return one.stage() == ActionStage.ANNOUNCED
            && oldMillis == before.recordMillis(day)
            && calendar.isOpen(day)
            && millis != oldMillis
            && millis > context.nowMillis() + context.ladder().furthestCutoffMillis()
        ? sealed(
            recordedAt(
                one.terms(),
                millis,
                overtakenPayments.getOrDefault(one.id(), statedPaymentOf(one.terms()))),
            ActionStage.ANNOUNCED,
            one.notice.series(),
            payerIn(one.notice).orElseThrow())
        : null;
  }

  /** The calendar that these books have may be the older one, and no child need know the newer. */
  boolean mayHaveLostAMoveOf(Distribution one) {
    BusinessCalendar calendar = context.rulebook().calendar();
    long millis = one.terms().recordMillis();
    return context.config().role().isRoot()
        && context.loss().isRebuilt()
        && one.stage() == ActionStage.ANNOUNCED
        && millis == calendar.recordMillis(calendar.dayAt(millis));
  }

  /** Whether a change of the calendar could have made the one from the other. */
  static boolean isMoved(ActionTerms from, ActionTerms to) {
    return Math.abs(to.recordMillis() - from.recordMillis()) < SettlementDate.DAY_MILLIS
        && (recordedAt(from, to.recordMillis(), statedPaymentOf(from)).equals(to)
            || recordedAt(to, from.recordMillis(), statedPaymentOf(to)).equals(from));
  }

  /** 0 if it is paid as soon as it is recorded. */
  private static long statedPaymentOf(ActionTerms terms) {
    return terms.paymentMillis() == terms.recordMillis() ? 0 : terms.paymentMillis();
  }

  private static ActionTerms recordedAt(ActionTerms terms, long millis, long statedPaymentMillis) {
    return new ActionTerms(
        terms.id(),
        terms.type(),
        terms.security(),
        terms.currency(),
        terms.numerator(),
        terms.denominator(),
        millis,
        Math.max(millis, statedPaymentMillis),
        terms.exDay());
  }

  /** It is not counted up, or books that had lost an announcement could give it to another. */
  private int seriesOf(int payer, Asset currency) {
    ByteWriter subject = new ByteWriter().writeString("series").writeInt(payer);
    currency.write(subject);
    int series =
        Math.floorMod(context.seals().derive(subject, context.hasher()).word0(), Vouchers.SERIES);
    while (payers.getOrDefault(Vouchers.of(currency, series), payer) != payer) {
      series = (series + 1) % Vouchers.SERIES;
    }
    return series;
  }

  Message.Notice next(Distribution one, ActionStage stage) {
    return sealed(one.terms(), stage, one.notice.series(), payerIn(one.notice).orElseThrow());
  }

  /** Books that have lost the action take it back by this seal, and the paying ledger with it. */
  private Message.Notice sealed(ActionTerms terms, ActionStage stage, int series, int payer) {
    return new Message.Notice(
        terms,
        stage,
        series,
        context.seals().seal(subjectOf(terms, stage, series), payer, context.hasher()));
  }

  boolean isOwn(Message.Notice notice) {
    return payerIn(notice).isPresent();
  }

  private OptionalInt payerIn(Message.Notice notice) {
    return context
        .seals()
        .open(
            notice.seal(),
            subjectOf(notice.terms(), notice.stage(), notice.series()),
            new Hasher());
  }

  private static ByteWriter subjectOf(ActionTerms terms, ActionStage stage, int series) {
    ByteWriter subject = new ByteWriter().writeString("notice").writeEnum(stage).writeInt(series);
    terms.write(subject);
    return subject;
  }

  /** Follows every notice that the depository has taken. */
  void took(Distribution one, @Nullable Distribution known) {
    payers.putIfAbsent(one.voucher(), payerIn(one.notice).orElseThrow());
    if (one.stage() == ActionStage.ANNOUNCED) {
      nextRecordMillis = Math.min(nextRecordMillis, one.terms().recordMillis());
    }
    if (one.stage() != ActionStage.ANNOUNCED || statedPaymentOf(one.terms()) != 0) {
      overtakenPayments.remove(one.id());
    } else if (known != null && statedPaymentOf(known.terms()) != 0) {
      overtakenPayments.put(one.id(), known.terms().paymentMillis());
    }
  }

  boolean hasRecordUpTo(long watermarkMillis) {
    return watermarkMillis >= nextRecordMillis;
  }

  /** The notices of those whose record time the cash root has reached. */
  List<Message.Notice> recordUpTo(long watermarkMillis) {
    List<Message.Notice> recorded = new ArrayList<>();
    nextRecordMillis = Timers.NEVER;
    for (Distribution one : register.open()) {
      if (one.stage() == ActionStage.ANNOUNCED && one.terms().recordMillis() <= watermarkMillis) {
        recorded.add(next(one, ActionStage.RECORDED));
      } else if (one.stage() == ActionStage.ANNOUNCED) {
        nextRecordMillis = Math.min(nextRecordMillis, one.terms().recordMillis());
      }
    }
    return recorded;
  }

  @Nullable Link payerOf(Distribution one) {
    return childWith(payerIn(one.notice).orElseThrow());
  }

  /** Whether an action that has yet to end names this child as its paying ledger. */
  boolean countsOn(LedgerName child) {
    return register.open().stream()
        .map(this::payerOf)
        .anyMatch(payer -> payer != null && payer.neighbour().equals(child));
  }

  @Nullable Link payerOf(Asset voucher) {
    Integer payer = payers.get(voucher);
    return payer == null ? null : childWith(payer);
  }

  private @Nullable Link childWith(int code) {
    return notices.children().stream()
        .filter(child -> HolderCode.of(child.neighbour()) == code)
        .findFirst()
        .orElse(null);
  }

  void writeOvertakenPayments(ByteWriter out) {
    out.writeList(
        overtakenPayments.entrySet(),
        (one, _) -> one.getKey().write(out.writeLong(one.getValue())));
  }

  void restoreOvertakenPayments(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      long millis = in.readLong();
      overtakenPayments.put(ActionId.read(in), millis);
    }
  }

  void write(ByteWriter out) {
    out.writeLong(nextRecordMillis).writeInt(payers.size());
    payers.forEach((voucher, payer) -> {
      voucher.write(out);
      out.writeInt(payer);
    });
  }

  void restore(ByteReader in) {
    nextRecordMillis = in.readLong();
    for (int left = in.readCount(); left > 0; left--) {
      payers.put(Asset.read(in), in.readInt());
    }
  }
}
