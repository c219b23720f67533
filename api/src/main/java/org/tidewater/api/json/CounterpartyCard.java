package org.tidewater.api.json;

import java.util.List;

/**
 * What a ledger gives to those that it trades with by name. It holds no secret.
 *
 * @param aliases other names by which an instruction may call it, such as BICs and an LEI
 * @param generation from 1, and one more with each new key
 * @param publicKey X25519, in hex
 */
public record CounterpartyCard(
    Integer version, String name, List<String> aliases, Integer generation, String publicKey) {

  /** Names the card that a change is about, so that a late copy spares a later one. */
  public record Generation(Integer generation) {}
}
