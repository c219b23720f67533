package org.tidewater.ledger.command;

import org.tidewater.protocol.value.Names;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** One of a ledger's clients. Each has its own references and its own events. */
public record ClientId(String value) implements Comparable<ClientId> {
  private static final int MAX_LENGTH = 64;

  public ClientId {
    if (!Names.isName(value, 0, value.length(), MAX_LENGTH)) {
      throw new IllegalArgumentException("a client's name is " + Names.rule(MAX_LENGTH));
    }
  }

  public void write(ByteWriter out) {
    out.writeString(value);
  }

  public static ClientId read(ByteReader in) {
    return new ClientId(in.readString());
  }

  @Override
  public int compareTo(ClientId other) {
    return value.compareTo(other.value);
  }

  @Override
  public String toString() {
    return value;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ClientId that && value.equals(that.value);
  }

  @Override
  public int hashCode() {
    return value.hashCode();
  }
}
