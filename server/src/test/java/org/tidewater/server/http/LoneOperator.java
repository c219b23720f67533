package org.tidewater.server.http;

import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Certificates;
import org.tidewater.api.operator.Contact;
import org.tidewater.api.operator.JoinRequest;
import org.tidewater.api.operator.Peers;
import org.tidewater.ledger.command.Grant;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.backup.Backup;
import org.tidewater.replica.seal.CardKeys;
import org.tidewater.replica.seal.LedgerKey;
import org.tidewater.server.http.control.KnownOperators;
import org.tidewater.server.pki.Authority;
import org.tidewater.server.trust.Operator;

/** The operator "test", with no connections. */
final class LoneOperator implements KnownOperators {
  private volatile Operator operator;

  LoneOperator(Authority authority) {
    operator = Operator.founded("test", authority.identity().certificate());
  }

  /** A custodian's request to the ledger "csd". */
  static JoinRequest requestOf(String name) {
    Contact contact = contact(name, new Authority(name).identity().certificate());
    return new JoinRequest(
        1, "csd", name, "custodian", Map.of(Tree.SECURITIES, 2), Ladder.DEFAULT, contact);
  }

  private static Contact contact(String name, X509Certificate authority) {
    return new Contact(
        name,
        Certificates.encode(authority),
        IntStream.range(0, 3)
            .mapToObj(i -> new Contact.Host(name + "-" + i, "h.example:1"))
            .toList());
  }

  @Override
  public Contact contact(LedgerName ledger) {
    return contact(operator.name(), operator.founding());
  }

  @Override
  public CardKeys cardKeys(LedgerName ledger) {
    return new CardKeys(LedgerKey.parse("7".repeat(64)));
  }

  @Override
  public Card card() {
    return operator.card();
  }

  @Override
  public void publish(Card card) {
    operator = operator.updated(card);
  }

  @Override
  public Optional<String> clash(Contact contact) {
    return Optional.empty();
  }

  @Override
  public void dial(LedgerName ledger) {}

  @Override
  public WholeFile.Contents seal(Backup backup, String since) {
    return backup::writeTo;
  }

  @Override
  public boolean hasSeenToken(LedgerName ledger, Grant grant) {
    return false;
  }

  @Override
  public Peers peers(LedgerName ledger) {
    Peers.Host self = new Peers.Host(ledger.value(), "test-0", "test", 0, "h.example:1", true);
    return new Peers("1f", Instant.EPOCH, "0".repeat(64), List.of(self));
  }
}
