package org.tidewater.server.trust;

import org.tidewater.api.json.Json;
import org.tidewater.api.operator.Contact;
import org.tidewater.api.operator.JoinRequest;
import org.tidewater.api.operator.PublicFiles;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.config.Role;
import org.tidewater.protocol.value.LedgerName;

/** A request to join, between the operators' document and the ledger's record of it. */
public final class Admissions {
  private Admissions() {}

  public static Newcomer newcomer(JoinRequest request) {
    return new Newcomer(
        new LedgerName(request.ledger()),
        Role.parse(request.role()),
        request.depths(),
        request.ladder(),
        request.contact().hostNames(),
        Json.MAPPER.writeValueAsString(request.contact()));
  }

  public static JoinRequest request(LedgerName parent, Newcomer child) {
    return new JoinRequest(
        PublicFiles.VERSION,
        parent.value(),
        child.name().value(),
        Json.name(child.role()),
        child.depths(),
        child.ladder(),
        PublicFiles.readerFor(Contact.class).readValue(child.contact()));
  }
}
