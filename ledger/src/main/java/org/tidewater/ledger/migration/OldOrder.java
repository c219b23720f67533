package org.tidewater.ledger.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.tidewater.ledger.migration.Transcript.HASH;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/**
 * The order of an open trade or transfer, as releases up to 0.3.0 knew it.
 *
 * @param scope 0 for the network, and otherwise one more than an internal trade's steps up
 * @param hasTicket whether it came with one, which then only repeated its terms and its hash
 */
record OldOrder(
    boolean receives,
    @Nullable Leg securities,
    @Nullable Leg cash,
    long deadlineMillis,
    int scope,
    int priority,
    boolean held,
    long notBeforeMillis,
    boolean hasTicket) {
  record Share(String account, long units) {}

  record Leg(long asset, List<Share> shares) {}

  /** The first byte in version 1. */
  private static final int PLAIN = 1;

  // The first byte since, and its flags.
  private static final int COMPACT = 0x80;
  private static final int RECEIVES = 0x01;
  private static final int SECURITIES = 0x02;
  private static final int CASH = 0x04;
  private static final int MATCHING_TICKET = 0x08;
  private static final int OTHER_TICKET = 0x10;
  private static final int OPTIONS = 0x20;

  boolean isTrade() {
    return securities != null && cash != null;
  }

  /** The place of an account in the leg that it pays. */
  int shareOf(String account) {
    Leg gives = requireNonNull(receives || securities == null ? cash : securities);
    return gives.shares.stream().map(Share::account).toList().indexOf(account);
  }

  static OldOrder read(ByteReader in) {
    int first = in.readByte();
    if (first == PLAIN) {
      return readPlain(in);
    }
    if ((first & COMPACT) == 0) {
      throw new MalformedException("no such open order: " + first);
    }
    Leg securities = (first & SECURITIES) == 0 ? null : readLeg(in, null);
    Leg cash = (first & CASH) == 0 ? null : readLeg(in, securities);
    boolean options = (first & OPTIONS) != 0;
    OldOrder order =
        new OldOrder(
            (first & RECEIVES) != 0,
            securities,
            cash,
            in.readVarint(),
            options ? in.readByte() : 0,
            options ? in.readByte() : 0,
            options && in.readBoolean(),
            options ? in.readVarint() : 0,
            (first & (MATCHING_TICKET | OTHER_TICKET)) != 0);
    if ((first & OTHER_TICKET) != 0) {
      skipTicket(in);
    } else if (order.hasTicket) {
      var _ = in.readRaw(HASH);
    }
    return order;
  }

  /** No text stands for the account that has the same place in the earlier leg. */
  private static Leg readLeg(ByteReader in, @Nullable Leg earlier) {
    long asset = in.readVarint();
    List<Share> shares = new ArrayList<>();
    for (long left = in.readVarint(); left > 0; left--) {
      String account = in.readString((int) in.readVarint());
      if (account.isEmpty() && earlier != null) {
        account = earlier.shares.get(shares.size()).account;
      }
      shares.add(new Share(account, in.readVarint()));
    }
    return new Leg(asset, shares);
  }

  private static OldOrder readPlain(ByteReader in) {
    boolean receives = in.readBoolean();
    Leg securities = in.readNullable(OldOrder::readPlainLeg);
    Leg cash = in.readNullable(OldOrder::readPlainLeg);
    long deadlineMillis = in.readLong();
    int scope = in.readByte();
    int priority = in.readByte();
    boolean hasTicket = in.readBoolean();
    if (hasTicket) {
      skipTicket(in);
    }
    long notBeforeMillis = in.readLong();
    boolean held = in.readBoolean();
    return new OldOrder(
        receives,
        securities,
        cash,
        deadlineMillis,
        scope,
        priority,
        held,
        notBeforeMillis,
        hasTicket);
  }

  private static Leg readPlainLeg(ByteReader in) {
    return new Leg(in.readLong(), in.readList(_ -> new Share(in.readString(), in.readLong())));
  }

  private static void skipTicket(ByteReader in) {
    var _ = in.readRaw(HASH + 1);
    var _ = in.readNullable(_ -> in.readRaw(2 * Long.BYTES));
    var _ = in.readNullable(_ -> in.readRaw(2 * Long.BYTES));
    var _ = in.readLong();
  }

  /** In the layout of 0.3.0, which its pages of outcomes have too. */
  void write(HashLock hash, ByteWriter out) {
    out.writeByte(
        COMPACT
            | OPTIONS
            | (receives ? RECEIVES : 0)
            | (securities == null ? 0 : SECURITIES)
            | (cash == null ? 0 : CASH)
            | (hasTicket ? MATCHING_TICKET : 0));
    write(securities, out);
    write(cash, out);
    out.writeVarint(deadlineMillis).writeByte(scope).writeByte(priority).writeBoolean(held);
    out.writeVarint(notBeforeMillis);
    if (hasTicket) {
      hash.write(out);
    }
  }

  private static void write(@Nullable Leg leg, ByteWriter out) {
    if (leg != null) {
      out.writeVarint(leg.asset).writeVarint(leg.shares.size());
      for (Share share : leg.shares) {
        byte[] account = share.account.getBytes(UTF_8);
        out.writeVarint(account.length).writeRaw(account, 0, account.length);
        out.writeVarint(share.units);
      }
    }
  }
}
