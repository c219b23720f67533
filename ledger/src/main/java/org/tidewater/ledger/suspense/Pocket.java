package org.tidewater.ledger.suspense;

import java.util.Comparator;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** One account's holding of one asset. */
public record Pocket(AccountPath account, Asset asset) implements Comparable<Pocket> {
  private static final Comparator<Pocket> ORDER =
      Comparator.comparing(Pocket::account).thenComparing(Pocket::asset);

  @Override
  public int compareTo(Pocket other) {
    return ORDER.compare(this, other);
  }

  void write(ByteWriter out) {
    account.write(out);
    asset.write(out);
  }

  static Pocket read(ByteReader in) {
    return new Pocket(AccountPath.read(in), Asset.read(in));
  }
}
