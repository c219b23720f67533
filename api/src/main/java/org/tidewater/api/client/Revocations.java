package org.tidewater.api.client;

import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Cards;
import org.tidewater.api.operator.Certificates;
import org.tidewater.api.operator.Edition;

/**
 * What the authorities in one CA file have revoked or retired, as far as a client has heard. It is
 * kept beside that file. Only what they have signed counts, wherever it comes from.
 */
public final class Revocations {
  private final Path file;
  private final List<X509Certificate> anchors;
  private volatile Map<String, Card> cards = Map.of();

  Revocations(Path caFile, List<X509Certificate> anchors) {
    this.file = beside(caFile);
    this.anchors = anchors;
  }

  /** Gives the clients of a CA file their operator's card. */
  public static void keepBeside(Path caFile, Card card) throws IOException {
    WholeFile.save(beside(caFile), Cards.toJson(List.of(card)));
  }

  private static Path beside(Path caFile) {
    return caFile.resolveSibling(caFile.getFileName() + ".cards");
  }

  /** Another object after each change, so that a certificate need be judged only once for each. */
  Map<String, Card> cards() {
    return cards;
  }

  /** Takes up what earlier clients and other programs have heard. */
  synchronized void recall() {
    try {
      Cards.read(file).forEach(this::take);
    } catch (IOException _) {
      // It may be another user's. The replicas have all that it holds, and are asked anyway.
    }
  }

  synchronized void learn(Card offered) {
    if (take(offered)) {
      recall();
      try {
        WholeFile.save(file, Cards.toJson(cards.values()));
      } catch (IOException _) {
        // A CA file is often in a read-only folder, and a revocation must not stop its clients.
      }
    }
  }

  boolean shutsOut(List<X509Certificate> chain) {
    String serial = Certificates.serial(chain.getFirst());
    return cards.values().stream()
        .anyMatch(card ->
            card.revokes(serial)
                || (!Certificates.leadsTo(chain, decode(card.authorities()))
                    && chain.stream()
                        .anyMatch(
                            link -> Certificates.leadsTo(List.of(link), decode(card.retired())))));
  }

  private boolean take(Card offered) {
    Card before = cards.getOrDefault(offered.operator(), Card.blank(offered.operator()));
    Card card = before;
    for (Edition edition : offered.editions()) {
      if (card.lacks(edition) && edition.isSignedBy(signersOf(card), card.operator())) {
        card = card.with(edition);
      }
    }
    if (card.equals(before)) {
      return false;
    }
    Map<String, Card> next = new TreeMap<>(cards);
    next.put(card.operator(), card);
    cards = next;
    return true;
  }

  private List<X509Certificate> signersOf(Card card) {
    List<X509Certificate> signers = new ArrayList<>(anchors);
    signers.addAll(decode(card.authorities()));
    signers.removeAll(decode(card.retired()));
    return signers;
  }

  private static List<X509Certificate> decode(List<String> authorities) {
    return authorities.stream().map(Certificates::decode).toList();
  }
}
