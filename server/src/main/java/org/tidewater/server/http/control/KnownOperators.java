package org.tidewater.server.http.control;

import java.util.Optional;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Contact;
import org.tidewater.api.operator.Peers;
import org.tidewater.protocol.value.LedgerName;

/** What a host knows of operators, as its API needs it. Called on the host's loop. */
public interface KnownOperators {
  Contact contact(LedgerName ledger);

  /** This operator's. */
  Card card();

  /** Takes what is new in this operator's card. An unsound one is an illegal argument. */
  void publish(Card card);

  /**
   * The name in a contact that is another operator's here. An unsound one is an illegal argument.
   */
  Optional<String> clash(Contact contact);

  Peers peers(LedgerName ledger);

  /** Starts to connect to those of its peers to which there is no connection. */
  void dial(LedgerName ledger);
}
