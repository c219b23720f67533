package org.tidewater.rigs.scenario.timing;

import java.util.List;
import org.tidewater.protocol.value.Tree;

/** What the attacker does, and to what kind of firm. */
enum Attack {
  /** The firm's operator has turned the pause off. */
  UNDEFENDED("no pause (control)", Verdict.MUST_SUCCEED),
  WATCH("parent watches", Verdict.MUST_FAIL),
  /** Credits arrive in a central account, and a program moves each to its desk at once. */
  SWEPT("...credits swept to desks", Verdict.MUST_FAIL),
  /** Credits arrive in a central account, and a program at once has that account pay the trade. */
  REALLOCATED("...trades reallocated", Verdict.MUST_FAIL),

  /** Each desk has a credential, and the operator wants no pause for their sake. */
  TRUSTED("...policy is outsiders", Verdict.MUST_FAIL),

  /** Each desk is a fund with a ledger of its own, which is short as a whole. */
  FUNDS("...desks are funds", Verdict.MUST_FAIL),
  TINY("...sends tiny credits", Verdict.MUST_FAIL),
  /** One credit in ten is kept back for 30 s, with all that follows it on the link. */
  DELAY("...delays one credit", Verdict.MUST_FAIL),
  /** The ledger has a full-sized credit a second that the attacker knows to be beside the point. */
  BUSY("counterparty, busy firm", Verdict.MUST_FAIL),
  /**
   * A buyer times the refund of its bid. Half the sellers are short, having been funded when they
   * instructed, so they decline. The others are on hold, so they are not at the cash root at all.
   */
  REFUND("buyer times its refund", Verdict.MUST_FAIL),
  /**
   * By name, with every trade late: the firm itself holds the funded ones. So the notes have
   * nothing to tell but whether a desk was short.
   */
  HELD("by name, all are late", Verdict.MUST_FAIL),
  /**
   * Trades go by name, and the parent is shown the firm's notes. All are matched early, and the
   * funded ones go ahead when the counterparty releases them.
   */
  NOTES("...funded wait for the other", Verdict.MUST_FAIL),
  /**
   * The same trades, and the parent is also shown the firm's EXPECTs in the other tree. It times
   * those from the last note, and so learns which side was the late one.
   */
  EXPECTS("...times the EXPECTs", Verdict.FAILS_BUT_BY_NOTES),
  /** The same trades. The parent asks which credits funded a desk, by how soon a note follows. */
  ECHO("...times notes after credits", Verdict.MUST_FAIL),
  /** A desk answers each credit that it waited for with a new instruction by name. */
  CHATTY("...desks answer (control)", Verdict.MUST_SUCCEED),
  /**
   * Funded trades go ahead as soon as they are matched, so a lock with no note before it is late.
   */
  PROMPT("...funded ones go at once", Verdict.MUST_FAIL),
  /**
   * The same trades. The parent picks out the late locks by the notes, and times those after each
   * credit.
   */
  LATE("...times the late locks", Verdict.MUST_FAIL),
  LATE_UNDEFENDED("...with no pause (control)", Verdict.MUST_SUCCEED),
  /** One credit in twenty is kept back for five minutes, which outlasts any pause. */
  DROUGHT("parent stops all for 5 min", Verdict.KNOWN_LIMIT),
  RARE("credits 5 min apart", Verdict.KNOWN_LIMIT),
  URGENT("deadlines 30 s away", Verdict.KNOWN_LIMIT);

  enum Verdict {
    MUST_SUCCEED,
    MUST_FAIL,
    /** The last note is a known limit, and every other test must fail. */
    FAILS_BUT_BY_NOTES,
    KNOWN_LIMIT
  }

  final String title;
  private final Verdict verdict;

  Attack(String title, Verdict verdict) {
    this.title = title;
    this.verdict = verdict;
  }

  /** The trees in which the firm's payments are watched. Only a seller's can be bid for. */
  List<Tree> trees() {
    return this == REFUND ? List.of(Tree.SECURITIES) : List.of(Tree.values());
  }

  boolean tradesByName() {
    return this == HELD
        || this == NOTES
        || this == EXPECTS
        || this == PROMPT
        || timesEchoes()
        || timesLateLocks();
  }

  /** A funded buyer bids at its match, so there the lock shows what {@link #EXPECTS} does. */
  Verdict verdict(Tree tree) {
    return this == NOTES && tree == Tree.CASH ? Verdict.FAILS_BUT_BY_NOTES : verdict;
  }

  /** Whether only its short trades are late, which promise 6 does not hide. */
  boolean showsLateness() {
    return this == PROMPT;
  }

  boolean timesLateLocks() {
    return this == LATE || this == LATE_UNDEFENDED;
  }

  boolean hasPause() {
    return this != UNDEFENDED && this != LATE_UNDEFENDED;
  }

  boolean fundedGoAtOnce() {
    return this == PROMPT || timesLateLocks();
  }

  boolean timesEchoes() {
    return this == ECHO || this == CHATTY;
  }

  /** The mean gap between the credits that may fund a desk. */
  long gapMillis() {
    return this == RARE ? 300_000 : 10_000;
  }

  /** From an instruction to its deadline. */
  long termMillis() {
    return this == URGENT ? 30_000 : 600_000;
  }

  /** The mean gap between credits that only serve to make the ledger look busy, or 0. */
  long noiseGapMillis() {
    return this == TINY || this == BUSY ? 1_000 : 0;
  }

  /** How long the parent keeps back the credit with this number. */
  long delayMillis(long credit) {
    return switch (this) {
      case DELAY -> credit % 10 == 0 ? 30_000 : 0;
      case DROUGHT -> credit % 20 == 0 ? 300_000 : 0;
      default -> 0;
    };
  }
}
