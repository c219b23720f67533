package org.tidewater.api.operator;

import java.time.Instant;
import java.util.List;

/**
 * Whom one replica talks to.
 *
 * @param certificate the serial number of the certificate that its process presents
 * @param credentialsSha256 a digest of this ledger's entries in the process's own credentials file
 * @param hosts of its own ledger, and then of each neighbour
 */
public record Peers(
    String certificate, Instant certificateExpiry, String credentialsSha256, List<Host> hosts) {
  /**
   * One replica of the ledger or of a neighbour.
   *
   * @param edition of its operator's card, as known here
   */
  public record Host(
      String ledger,
      String name,
      String operator,
      int edition,
      String address,
      boolean connected) {}
}
