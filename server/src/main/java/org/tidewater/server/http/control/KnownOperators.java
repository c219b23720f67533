package org.tidewater.server.http.control;

import java.util.Optional;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Contact;
import org.tidewater.api.operator.Peers;
import org.tidewater.ledger.command.Grant;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.backup.Backup;
import org.tidewater.replica.seal.CardKeys;

/** What a host knows of operators, as its API needs it. Called on the host's loop. */
public interface KnownOperators {
  Contact contact(LedgerName ledger);

  /** This operator's. */
  Card card();

  /**
   * Takes what is new in this operator's card. One that is unsound, or undoes an earlier change, is
   * an illegal argument.
   */
  void publish(Card card);

  /**
   * The name in a contact that is another operator's here. An unsound one is an illegal argument.
   */
  Optional<String> clash(Contact contact);

  /** Adds the cards to a backup, and encrypts it. Any thread may then write it, once. */
  WholeFile.Contents seal(Backup backup, String since);

  /** Whether the ledger has ever had that token here, even in books that a restore replaced. */
  boolean hasSeenToken(LedgerName ledger, Grant grant);

  /**
   * The keys behind the cards that the ledger gives its counterparties. Any thread may use them.
   */
  CardKeys cardKeys(LedgerName ledger);

  Peers peers(LedgerName ledger);

  /** Starts to connect to those of its peers to which there is no connection. */
  void dial(LedgerName ledger);
}
