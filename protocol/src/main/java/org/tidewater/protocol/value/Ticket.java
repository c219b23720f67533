package org.tidewater.protocol.value;

import java.util.Base64;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/**
 * What the party with the secret hands to the other, outside the network. It has no account or
 * route, and only a digest of each party that its issuer named.
 *
 * @param level the least on its issuer's route, when it was issued. One of level 0 has no date and
 *     no parties
 * @param securities absent in a cash payment
 * @param cash absent in a free-of-payment transfer
 * @param date its issuer's
 * @param issuer the {@link PartyName#digest} of its issuer's name; likewise {@code taker}
 * @param replyKey in some that 0.5.0 issued, and in one with no date that follows a record time
 */
public record Ticket(
    int level,
    HashLock hash,
    boolean internal,
    @Nullable Leg securities,
    @Nullable Leg cash,
    Deadline deadline,
    SettlementDate date,
    int issuer,
    int taker,
    @Nullable ReplyKey replyKey) {
  /** The least level of a new ticket. */
  public static final int LEVEL = Dialect.FIRST_LEVEL;

  public static final int UNNAMED = 0;

  private static final String LEVEL_ZERO_PREFIX = "tw1.";
  private static final String PREFIX = "tw2.";
  private static final int MAX_LENGTH = 200;

  public Ticket {
    if ((securities == null && cash == null)
        || (securities != null && securities.tree() != Tree.SECURITIES)
        || (cash != null && cash.tree() != Tree.CASH)) {
      throw new IllegalArgumentException("a ticket has a securities leg, a cash leg or both");
    }
    boolean isBare = !date.isStated() && issuer == UNNAMED && taker == UNNAMED && replyKey == null;
    if (level < 0 || level > Dialect.LAST_LEVEL || (level == 0 && !isBare)) {
      throw new IllegalArgumentException("no ticket of level " + level + " has these terms");
    }
  }

  /** One that asks for no reply. */
  public Ticket(
      int level,
      HashLock hash,
      boolean internal,
      @Nullable Leg securities,
      @Nullable Leg cash,
      Deadline deadline,
      SettlementDate date,
      int issuer,
      int taker) {
    this(level, hash, internal, securities, cash, deadline, date, issuer, taker, null);
  }

  /** One with no settlement date that names nobody. */
  public Ticket(
      HashLock hash,
      boolean internal,
      @Nullable Leg securities,
      @Nullable Leg cash,
      Deadline deadline) {
    this(LEVEL, hash, internal, securities, cash, deadline, SettlementDate.NONE, UNNAMED, UNNAMED);
  }

  /** False if both digests are of names, and those differ. */
  public static boolean mayBeSame(int digest, int other) {
    return digest == UNNAMED || other == UNNAMED || digest == other;
  }

  /** Reads {@link #text}, ignoring the white space that mail and forms add. */
  public static Ticket parse(String text) {
    String line = text.strip().replace("\r", "").replace("\n", "").replace(" ", "");
    boolean hasLevel = line.startsWith(PREFIX);
    if (!(hasLevel || line.startsWith(LEVEL_ZERO_PREFIX)) || line.length() > MAX_LENGTH) {
      throw new IllegalArgumentException(
          "a ticket starts with "
              + LEVEL_ZERO_PREFIX
              + " or "
              + PREFIX
              + " and has at most "
              + MAX_LENGTH
              + " characters");
    }
    try {
      ByteReader in =
          new ByteReader(Base64.getUrlDecoder().decode(line.substring(PREFIX.length())));
      Ticket ticket = hasLevel ? read(in) : readLevelZero(in);
      if (ticket.text().equals(line)) {
        return ticket;
      }
    } catch (IllegalArgumentException | MalformedException e) {
      throw new IllegalArgumentException(
          "the ticket is damaged or cut short, or is of a later release", e);
    }
    throw new IllegalArgumentException("the ticket is damaged: its checksum does not match");
  }

  /** One line, with a checksum. */
  public String text() {
    ByteWriter out = new ByteWriter(112);
    if (level == 0) {
      writeLevelZero(out);
    } else {
      write(out);
    }
    CRC32C checksum = new CRC32C();
    checksum.update(out.view());
    out.writeInt((int) checksum.getValue());
    return (level == 0 ? LEVEL_ZERO_PREFIX : PREFIX)
        + Base64.getUrlEncoder().withoutPadding().encodeToString(out.toArray());
  }

  public void write(ByteWriter out) {
    writeLevelZero(out.writeByte(level));
    date.write(out);
    out.writeInt(issuer).writeInt(taker).writeNullable(replyKey, ReplyKey::write);
  }

  public static Ticket read(ByteReader in) {
    int level = in.readByte();
    Ticket terms = readLevelZero(in);
    return new Ticket(
        level,
        terms.hash,
        terms.internal,
        terms.securities,
        terms.cash,
        terms.deadline,
        SettlementDate.read(in),
        in.readInt(),
        in.readInt(),
        in.readNullable(ReplyKey::read));
  }

  /** Writes only what a ticket of level 0 has. */
  public void writeLevelZero(ByteWriter out) {
    hash.write(out);
    out.writeBoolean(internal)
        .writeNullable(securities, Leg::write)
        .writeNullable(cash, Leg::write);
    deadline.write(out);
  }

  public static Ticket readLevelZero(ByteReader in) {
    return new Ticket(
        0,
        HashLock.read(in),
        in.readBoolean(),
        in.readNullable(Leg::read),
        in.readNullable(Leg::read),
        Deadline.read(in),
        SettlementDate.NONE,
        UNNAMED,
        UNNAMED);
  }

  @Override
  public String toString() {
    return text();
  }
}
