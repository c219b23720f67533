package org.tidewater.protocol.value;

import java.math.BigDecimal;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** What moves in one tree: a positive amount of one asset. */
public record Leg(Asset asset, Amount amount) {
  public Leg {
    checkUnits(amount.units());
  }

  public static void checkUnits(long units) {
    if (units == 0) {
      throw new IllegalArgumentException("an amount must be more than zero");
    }
  }

  public Tree tree() {
    return asset.tree();
  }

  /** The same quantity of its ISIN with other decimals, or itself if 63 bits cannot say that. */
  public Leg rescaled(Asset other) {
    if (other.packed() == asset.packed()) {
      return this;
    }
    try {
      BigDecimal units = BigDecimal.valueOf(amount.units(), asset.decimals() - other.decimals());
      return new Leg(other, new Amount(units.longValueExact()));
    } catch (ArithmeticException _) {
      return this;
    }
  }

  /** One quantity has one such form, before and after its ISIN is listed. */
  public Leg simplified() {
    return rescaled(asset.inWholeUnits());
  }

  public void write(ByteWriter out) {
    asset.write(out);
    amount.write(out);
  }

  public static Leg read(ByteReader in) {
    return new Leg(Asset.read(in), Amount.read(in));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Leg that
        && asset.packed() == that.asset.packed()
        && amount.units() == that.amount.units();
  }

  @Override
  public int hashCode() {
    return 31 * asset.hashCode() + amount.hashCode();
  }
}
