package org.tidewater.ledger.oversight;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.command.Actor;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Who sent a request, and with what credential.
 *
 * @param grant null for one from a server's own file
 */
public record Sender(String name, Rights rights, @Nullable Grant grant) {
  /** For what a server asks of its own accord. */
  public static final Sender SERVER = new Sender("", Rights.OPERATOR, null);

  public static Sender of(Grant grant) {
    return new Sender(grant.name().value(), grant.rights(), grant);
  }

  public static Sender fromFile(ClientId client, Rights rights) {
    return new Sender(client.value(), rights, null);
  }

  /** An instruction knows only its client, whose credentials all count as one person's. */
  static Sender anyOf(ClientId client, Credentials credentials) {
    return credentials.all().stream()
        .filter(issued -> issued.grant().client().equals(client))
        .min(Comparator.comparing(Credentials.Issued::isRevoked))
        .map(issued -> of(issued.grant()))
        .orElseGet(() -> fromFile(client, Rights.TRADER));
  }

  Actor actor() {
    return new Actor(name, grant == null);
  }

  /** Credentials that share a name or a client may be one person's. */
  boolean mayBe(Sender other) {
    return name.equals(other.name) || client().equals(other.client());
  }

  private String client() {
    return grant == null ? name : grant.client().value();
  }

  public boolean isRevoked(Credentials credentials) {
    return grant != null && !credentials.isValid(grant);
  }

  Subtree subtree() {
    return grant == null ? Subtree.WHOLE : grant.subtree();
  }

  void write(ByteWriter out) {
    out.writeString(name).writeEnum(rights).writeNullable(grant, Grant::write);
  }

  static Sender read(ByteReader in) {
    return new Sender(in.readString(), in.readEnum(Rights.values()), in.readNullable(Grant::read));
  }
}
