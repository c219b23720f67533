package org.tidewater.protocol.value;

import java.util.Base64;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/**
 * What the party with the secret hands to the other, outside the network. It names no account,
 * ledger or route.
 *
 * @param securities absent in a cash payment
 * @param cash absent in a free-of-payment transfer
 */
public record Ticket(
    HashLock hash,
    boolean internal,
    @Nullable Leg securities,
    @Nullable Leg cash,
    Deadline deadline) {
  private static final String PREFIX = "tw1.";
  private static final int MAX_LENGTH = 200;

  public Ticket {
    if ((securities == null && cash == null)
        || (securities != null && securities.tree() != Tree.SECURITIES)
        || (cash != null && cash.tree() != Tree.CASH)) {
      throw new IllegalArgumentException("a ticket has a securities leg, a cash leg or both");
    }
  }

  /** Reads {@link #text}, ignoring the white space that mail and forms add. */
  public static Ticket parse(String text) {
    String line = text.strip().replace("\r", "").replace("\n", "").replace(" ", "");
    if (!line.startsWith(PREFIX) || line.length() > MAX_LENGTH) {
      throw new IllegalArgumentException(
          "a ticket starts with " + PREFIX + " and has at most " + MAX_LENGTH + " characters");
    }
    try {
      Ticket ticket =
          read(new ByteReader(Base64.getUrlDecoder().decode(line.substring(PREFIX.length()))));
      if (ticket.text().equals(line)) {
        return ticket;
      }
    } catch (IllegalArgumentException | MalformedException e) {
      throw new IllegalArgumentException("the ticket is damaged or cut short", e);
    }
    throw new IllegalArgumentException("the ticket is damaged: its checksum does not match");
  }

  /** One line, with a checksum. */
  public String text() {
    ByteWriter out = new ByteWriter(96);
    write(out);
    CRC32C checksum = new CRC32C();
    checksum.update(out.view());
    out.writeInt((int) checksum.getValue());
    return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(out.toArray());
  }

  public void write(ByteWriter out) {
    hash.write(out);
    out.writeBoolean(internal)
        .writeNullable(securities, Leg::write)
        .writeNullable(cash, Leg::write);
    deadline.write(out);
  }

  public static Ticket read(ByteReader in) {
    return new Ticket(
        HashLock.read(in),
        in.readBoolean(),
        in.readNullable(Leg::read),
        in.readNullable(Leg::read),
        Deadline.read(in));
  }

  @Override
  public String toString() {
    return text();
  }
}
