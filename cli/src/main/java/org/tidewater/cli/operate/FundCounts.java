package org.tidewater.cli.operate;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.OperatorClient;
import org.tidewater.api.json.Condition;
import org.tidewater.api.json.Cover;

/** The numbers of funds that an operator gives with {@code --accept-local-loss}. */
public final class FundCounts {
  public static final String HELP =
      "At an institution, with --accept-local-loss: how many funds it has ever had, or 0.";

  private static final Pattern COUNT = Pattern.compile("(?:([^=]+)=)?(\\d{1,4})");

  /** A number that names no ledger is this one's. */
  private final @Nullable String named;

  private final Map<String, Integer> byLedger = new HashMap<>();
  private @Nullable Integer own;

  /** For a command that addresses one ledger. */
  FundCounts(@Nullable Integer count) {
    named = null;
    own = count;
  }

  /** Each word is {@code N} or {@code LEDGER=N}. Throws if one is neither, or names no such. */
  public FundCounts(List<String> words, String named, List<String> ledgers) throws IOException {
    this.named = named;
    for (String word : words) {
      Matcher count = COUNT.matcher(word);
      if (!count.matches() || (count.group(1) != null && !ledgers.contains(count.group(1)))) {
        throw new IOException(
            "--funds: give N, or LEDGER=N for one of " + String.join(", ", ledgers));
      }
      byLedger.put(
          count.group(1) == null ? named : count.group(1), Integer.valueOf(count.group(2)));
    }
  }

  /** Gives the number to an institution that has lost work, and says what is then awaited. */
  public Optional<String> give(OperatorClient operator, Condition now) throws IOException {
    Condition.Funds funds = now.funds();
    if (funds == null || now.stage() == Condition.Stage.REBUILDING) {
      return Optional.empty();
    }
    Integer count = named == null ? own : byLedger.get(now.ledger());
    if (count == null && funds.counted() == null) {
      throw new IOException(
          "%s may have admitted a fund that its books have lost; run this again with --accept-local-loss --funds %sN, where N is the number that it has ever had"
              .formatted(
                  now.ledger(),
                  named == null || named.equals(now.ledger()) ? "" : now.ledger() + "="));
    } else if (count != null && !count.equals(funds.counted())) {
      if (count < funds.known()) {
        throw new IOException(
            "--funds: the books of %s know of %d already. Count every fund that it has ever had"
                .formatted(now.ledger(), funds.known()));
      }
      operator.countFunds(count).join();
      return Optional.of(now.ledger() + " has yet to log the number of its funds");
    }
    Cover cover = now.keeper();
    return cover != null && cover.awaitsFunds()
        ? Optional.of(now.ledger() + " serves nothing, since " + cover.reason())
        : Optional.empty();
  }

  /** Whether it waits for its operator's word on a loss, or for its neighbours after that word. */
  public static boolean hasLostWork(Condition now) {
    return now.stage() == Condition.Stage.HALTED
        || now.stage() == Condition.Stage.BEHIND
        || now.alarms().containsKey("unconfirmed");
  }
}
