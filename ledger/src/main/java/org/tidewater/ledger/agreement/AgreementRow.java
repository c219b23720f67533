package org.tidewater.ledger.agreement;

import org.tidewater.ledger.command.Struck;
import org.tidewater.ledger.liquidity.Claimant;
import org.tidewater.ledger.table.Fields;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.RowLayout.Field;
import org.tidewater.ledger.table.RowLayout.Wide;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.SettlementDate;

/**
 * What the two sides of a trade have in common: a hash, how they came to it, and a date. It knows
 * nothing of accounts.
 */
public interface AgreementRow extends Fields {
  /** How it finds its counterparty. Snapshots store one by its place here. */
  enum Pairing {
    BY_TICKET,
    /** It tries the hash that an equal instruction at its counterparty would, and sends no note. */
    GUESSING,
    /** It will send notes once it has no EXPECT or lock, and its turn has come. */
    WAITING,
    /** Matching is looking for its other side. */
    LISTED,
    MATCHED,
    /** A rebuild has shown that it settled. */
    FOUND,
    /** It has confirmed a taker and may settle, but that taker may have ended first. */
    PAIRED,
    /** Its taker's time is up, and it still awaits that taker's last answer. */
    UNANSWERED
  }

  /** Where its fields are. No other record can name them. */
  final class At {
    private static final RowLayout LAYOUT = Claimant.rest();
    private static final Pairing[] PAIRINGS = Pairing.values();
    private static final Field PAIRING = LAYOUT.bits(3);
    private static final Field HOLDS_SECRET = LAYOUT.flag();
    private static final Field ASKS_TO_CANCEL = LAYOUT.flag();
    private static final Field COUNTERPARTY_CANCELS = LAYOUT.flag();
    private static final Field ANSWERED_LATE = LAYOUT.flag();
    private static final Field OFFSET = LAYOUT.bits(16);

    private static final Wide HASH = LAYOUT.wide();
    private static final Wide SECRET = LAYOUT.wide();
    private static final Wide OWN_SECRET = LAYOUT.wide();
    private static final Field GUESS_END = LAYOUT.moment();
    private static final Field PAIR = LAYOUT.bits(16);

    /**
     * By name, the date that both sides have agreed on. By ticket, the one that its taker states.
     */
    private static final Field JOINT_DATE = LAYOUT.word();

    private static final Field ORIGINAL = LAYOUT.sideBits(32);
    private static final Field TRADE_DAY = LAYOUT.sideBits(16);
    private static final Field MATCHED = LAYOUT.sideMoment();

    private At() {}

    /** For the fields that follow these. */
    public static RowLayout rest() {
      return LAYOUT.rest();
    }
  }

  default HashLock hash() {
    return getHash(At.HASH);
  }

  /** Once its table can find it by its hash, only that table may call this. */
  default void setHash(HashLock hash) {
    set(At.HASH, hash);
  }

  default boolean plays(HashLock hash, boolean holdsSecret) {
    return holdsSecret() == holdsSecret && holds(At.HASH, hash);
  }

  default boolean holdsSecret() {
    return is(At.HOLDS_SECRET);
  }

  default Secret secret() {
    return getSecret(At.SECRET);
  }

  default void setSecret(Secret secret) {
    if (holdsSecret()) {
      set(At.SECRET, secret);
    }
  }

  default void takeSecret(Secret secret) {
    set(At.HOLDS_SECRET, true);
    set(At.SECRET, secret);
  }

  default void name(int pair, Secret own, SettlementDate date, int original) {
    set(At.PAIR, pair);
    set(At.OWN_SECRET, own);
    setJointDate(date);
    set(At.ORIGINAL, original);
    become(Pairing.WAITING);
  }

  default Pairing pairing() {
    return get(At.PAIRING, At.PAIRINGS);
  }

  default void become(Pairing next) {
    set(At.PAIRING, next);
  }

  default boolean isByName() {
    return is(At.PAIRING);
  }

  default boolean isGuessing() {
    return is(At.PAIRING, Pairing.GUESSING);
  }

  /** Whether it has no hash to try. */
  default boolean awaitsMatch() {
    return is(At.PAIRING, Pairing.WAITING)
        || is(At.PAIRING, Pairing.LISTED)
        || is(At.PAIRING, Pairing.UNANSWERED);
  }

  /** Its counterparty's number, or 0 if it goes by ticket. */
  default int pair() {
    return (int) get(At.PAIR);
  }

  /** From this ledger's key, so unlike a guess's it is not known to the counterparty. */
  default Secret ownSecret() {
    return getSecret(At.OWN_SECRET);
  }

  default long guessEndMillis() {
    return isGuessing() ? get(At.GUESS_END) : Timers.NEVER;
  }

  default void guessUntil(long millis) {
    become(Pairing.GUESSING);
    set(At.GUESS_END, millis);
  }

  /** As it was last set, even if the guess is over. */
  default long lastGuessEndMillis() {
    return get(At.GUESS_END);
  }

  default boolean hasJointDate() {
    return is(At.JOINT_DATE);
  }

  default SettlementDate jointDate() {
    return SettlementDate.decode(get(At.JOINT_DATE), (short) get(At.OFFSET));
  }

  default void setJointDate(SettlementDate date) {
    set(At.JOINT_DATE, date.encodedMillis());
    set(At.OFFSET, date.offsetMinutes());
  }

  /** As of its latest TAKE. */
  default Struck struck() {
    return new Struck((int) get(At.TRADE_DAY), get(At.MATCHED));
  }

  default void strike(Struck struck) {
    set(At.TRADE_DAY, struck.tradeDay());
    set(At.MATCHED, struck.matchedMillis());
  }

  default SettlementDate takersDate() {
    return isByName() ? SettlementDate.NONE : jointDate();
  }

  /** Its client has cancelled, and its counterparty has a say. */
  default boolean asksToCancel() {
    return is(At.ASKS_TO_CANCEL);
  }

  default void askToCancel() {
    set(At.ASKS_TO_CANCEL, true);
  }

  default boolean counterpartyCancels() {
    return is(At.COUNTERPARTY_CANCELS);
  }

  default void noteCounterpartysCancel() {
    set(At.COUNTERPARTY_CANCELS, true);
  }

  /** A taker's no came too late to show that it had never been matched. */
  default void noteLateAnswer() {
    set(At.ANSWERED_LATE, true);
  }

  default boolean wasAnsweredLate() {
    return is(At.ANSWERED_LATE);
  }

  /** As {@code Match.original}. */
  default int original() {
    return (int) get(At.ORIGINAL);
  }
}
