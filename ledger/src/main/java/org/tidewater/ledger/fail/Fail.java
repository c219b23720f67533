package org.tidewater.ledger.fail;

import static java.util.Objects.requireNonNull;

import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Actor;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.FailCause;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.posting.Action;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;

/**
 * One instruction's failure to settle on one business day. It is kept in the journal as an action,
 * so it lasts as long as the postings, and is exported and verified with them.
 *
 * @param day since 1970, as is {@code settlementDay}
 * @param cash as it was matched. Both legs leave out what has settled in parts
 * @param settledUnits the quantity that had settled in parts, or 0
 * @param accounts the least that holds all of the instruction's. 0.4.0 did not record it
 */
public record Fail(
    ClientId client,
    String reference,
    int day,
    int settlementDay,
    FailCause cause,
    Side side,
    @Nullable Leg securities,
    @Nullable Leg cash,
    long settledUnits,
    String counterparty,
    Subtree accounts) {
  private static final Actor NOBODY = new Actor("", false);
  private static final String WITHDRAWN = "withdrawn ";
  private static final String NO_LEG = "-";
  private static final String UNDER = "under:";
  private static final String AFTER = "/after:";

  public Action toAction() {
    return toAction("");
  }

  /** For one whose day has been extended since. */
  public Action withdrawal() {
    return toAction(WITHDRAWN);
  }

  /** Those that have not been withdrawn. It reads the actions twice. */
  public static Stream<Action> standing(Supplier<Stream<Action>> actions) {
    Map<Key, Long> withdrawn =
        actions
            .get()
            .filter(Fail::isWithdrawal)
            .collect(Collectors.groupingBy(Key::of, LinkedHashMap::new, Collectors.counting()));
    return actions
        .get()
        .filter(action -> isIn(action) && !isWithdrawal(action))
        .filter(action ->
            withdrawn.computeIfPresent(Key.of(action), (_, left) -> left == 0 ? null : left - 1)
                == null);
  }

  private record Key(ClientId client, String reference, int day) {
    static Key of(Action action) {
      Fail fail = Fail.of(action);
      return new Key(fail.client, fail.reference, fail.day);
    }
  }

  private static boolean isWithdrawal(Action action) {
    return isIn(action) && action.detail().startsWith(WITHDRAWN);
  }

  private Action toAction(String prefix) {
    String detail =
        String.join(
            " ",
            LocalDate.ofEpochDay(day).toString(),
            LocalDate.ofEpochDay(settlementDay).toString(),
            cause.name(),
            side.name(),
            text(securities) + (settledUnits == 0 ? "" : AFTER + settledUnits),
            text(cash),
            counterparty);
    String under = accounts.isWhole() ? "" : UNDER + accounts.top() + " ";
    return new Action(NOBODY, Action.Verb.MISS_CUT_OFF, client, reference, prefix + under + detail);
  }

  public static boolean isIn(Action action) {
    return action.verb() == Action.Verb.MISS_CUT_OFF;
  }

  public static Fail of(Action action) {
    String detail = action.detail().substring(isWithdrawal(action) ? WITHDRAWN.length() : 0);
    int start = detail.startsWith(UNDER) ? detail.indexOf(' ') + 1 : 0;
    String[] words = detail.substring(start).split(" ", 7);
    String[] securities = words[4].split(AFTER, 2);
    return new Fail(
        requireNonNull(action.client()),
        action.subject(),
        day(words[0]),
        day(words[1]),
        FailCause.valueOf(words[2]),
        Side.valueOf(words[3]),
        leg(securities[0]),
        leg(words[5]),
        securities.length == 1 ? 0 : Long.parseLong(securities[1]),
        words[6],
        start == 0
            ? Subtree.WHOLE
            : new Subtree(new AccountPath(detail.substring(UNDER.length(), start - 1))));
  }

  private static int day(String text) {
    return (int) LocalDate.parse(text).toEpochDay();
  }

  private static String text(@Nullable Leg leg) {
    return leg == null
        ? NO_LEG
        : leg.asset().code() + "/" + leg.asset().decimals() + "/" + leg.amount().units();
  }

  private static @Nullable Leg leg(String text) {
    if (text.equals(NO_LEG)) {
      return null;
    }
    String[] parts = text.split("/", 3);
    Asset code = Asset.of(parts[0]);
    int decimals = Integer.parseInt(parts[1]);
    return new Leg(
        decimals == 0 ? code : code.withDecimals(decimals), new Amount(Long.parseLong(parts[2])));
  }
}
