package org.tidewater.server.translate;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.view.AssetBand;
import org.tidewater.ledger.view.Balances;

/** Where a page of balances begins. It is only an account, unless there are very many assets. */
public record BalanceCursor(@Nullable AccountPath after, AssetBand band) {
  public static final BalanceCursor START = new BalanceCursor(null, AssetBand.FIRST);

  private static final Pattern BANDED = Pattern.compile("(.*):(\\d+):(\\d+)");

  public static BalanceCursor parse(String text) {
    Matcher parts = BANDED.matcher(text);
    if (!parts.matches()) {
      return new BalanceCursor(new AccountPath(text), AssetBand.FIRST);
    }
    return new BalanceCursor(
        parts.group(1).isEmpty() ? null : new AccountPath(parts.group(1)),
        new AssetBand(Long.parseLong(parts.group(2)), Long.parseLong(parts.group(3))));
  }

  /** The text of the cursor that follows a page, or null after the last. */
  static @Nullable String following(Balances.Page page) {
    String after = Objects.toString(page.next(), "");
    AssetBand band = page.next() == null ? page.band().next() : page.band();
    if (band == null) {
      return null;
    }
    return band.equals(AssetBand.ALL) ? after : after + ":" + band.after() + ":" + band.through();
  }
}
