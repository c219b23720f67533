package org.tidewater.server.trust;

import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Certificates;
import org.tidewater.api.operator.Edition;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.Address;

/**
 * What is known of one operator.
 *
 * @param founding the authority that it was first known by
 * @param card every edition here has been verified
 * @param authorities those that count now
 */
public record Operator(X509Certificate founding, Card card, List<X509Certificate> authorities) {
  public static Operator founded(String name, X509Certificate authority) {
    return new Operator(authority, Card.blank(name), List.of(authority));
  }

  public String name() {
    return card.operator();
  }

  /**
   * Takes each edition that has news. None undoes what another shut out, in whatever order they
   * come.
   *
   * @throws IllegalArgumentException if a newer edition is unsound
   */
  public Operator updated(Card offered) {
    Operator known = this;
    for (Edition edition : offered.editions()) {
      if (!known.card.lacks(edition)) {
        continue;
      }
      if (edition.isSignedBy(known.authorities, name())) {
        known = known.next(edition);
      } else if (edition.number() > known.card.number()) {
        throw new IllegalArgumentException(
            "edition %d is not signed by a present authority of %s"
                .formatted(edition.number(), name()));
      }
    }
    return known;
  }

  private Operator next(Edition edition) {
    for (Edition.Move move : edition.moves()) {
      var _ = Address.parse(move.address());
    }
    Card next = card.with(edition);
    return new Operator(
        founding, next, next.authorities().stream().map(Certificates::decode).toList());
  }

  public Optional<Edition.Move> moveOf(HostId host) {
    return card.moveOf(host.value());
  }

  public boolean hasRevoked(X509Certificate certificate) {
    return card.revokes(Certificates.serial(certificate));
  }

  /** Whether the host has gone to another machine since this certificate was issued. */
  public boolean hasReplaced(HostId host, X509Certificate certificate) {
    return moveOf(host).filter(move -> move.shutsOut(certificate)).isPresent();
  }

  /**
   * Whether a present authority signed the first certificate, or signed its signer as a successor.
   * That is how a neighbour that missed a change of authority comes to hear of it.
   */
  public boolean hasSigned(List<X509Certificate> chain) {
    return Certificates.leadsTo(chain, authorities);
  }

  /** Whether this is a good certificate of one of the operator's processes. */
  public boolean vouchesFor(List<X509Certificate> chain) {
    return hasSigned(chain) && !hasRevoked(chain.getFirst());
  }
}
