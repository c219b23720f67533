package org.tidewater.cli.layout;

import java.util.Arrays;
import java.util.Map;
import org.tidewater.ledger.config.Limit;

/**
 * What a ledger is to hold, from which its limits follow. They are half as large again, so that a
 * ledger of just this size raises no alarm.
 *
 * @param sidesADay of trades and transfers, with each move as one
 */
public record LedgerSize(long accounts, long holdings, long sidesADay) {
  /** With a name of 32 characters, and one holding. */
  public static final int ACCOUNT_BYTES = 98;

  public static final int HOLDING_BYTES = 56;

  /** What an account takes besides once it has a second holding. */
  public static final int TABLE_BYTES = 80;

  private static final int OPEN_INSTRUCTION_BYTES = 1_800;

  /** So much of a day may be open at once, as after a closing auction. */
  private static final int SIDES_PER_OPEN_ONE = 200;

  private static final int LEAST_MIB = 16;
  private static final long MOST = Integer.MAX_VALUE / 3 * 2;

  public LedgerSize {
    if (Math.min(accounts, Math.min(holdings, sidesADay)) < 0
        || Math.max(accounts, Math.max(holdings, sidesADay)) > MOST) {
      throw new IllegalArgumentException("each figure of a size is from 0 to " + MOST);
    }
  }

  public static LedgerSize parse(String text) {
    if (!text.matches("\\d{1,18},\\d{1,18},\\d{1,18}")) {
      throw new IllegalArgumentException(
          "a size is accounts, holdings and sides a day, such as 2000000,8000000,50000000");
    }
    long[] figures = Arrays.stream(text.split(",", -1)).mapToLong(Long::parseLong).toArray();
    return new LedgerSize(figures[0], figures[1], figures[2]);
  }

  /** The least that its limits on counts must be. */
  public Map<Limit, Integer> counts() {
    return Map.of(
        Limit.ACCOUNTS, withRoom(accounts),
        Limit.OPEN_INSTRUCTIONS, withRoom(sidesADay / SIDES_PER_OPEN_ONE),
        Limit.KEPT_INSTRUCTIONS, withRoom(sidesADay));
  }

  public int memoryMib() {
    long further = Math.max(0, holdings - accounts);
    long bytes =
        accounts * ACCOUNT_BYTES
            + Math.min(accounts, further) * TABLE_BYTES
            + further * HOLDING_BYTES
            + sidesADay / SIDES_PER_OPEN_ONE * OPEN_INSTRUCTION_BYTES;
    return withRoom(LEAST_MIB + (bytes >> 20));
  }

  private static int withRoom(long figure) {
    return Math.toIntExact(figure + figure / 2);
  }
}
