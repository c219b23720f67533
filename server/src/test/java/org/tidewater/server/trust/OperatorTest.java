package org.tidewater.server.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Certificates;
import org.tidewater.api.operator.Edition;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.pki.Authority;
import org.tidewater.server.pki.Identity;

/** What a card changes about which certificates count. */
class OperatorTest {
  private static final List<String> HOST = List.of("h.example");

  private final Authority first = new Authority("alder");
  private final Authority second = new Authority("alder");
  private final Operator founded = Operator.founded("alder", first.identity().certificate());
  private final X509Certificate old = first.issue(HOST).certificate();

  @Test
  void anOldCardDoesNotUndoARevocation() {
    Card before = next(Card.blank("alder"), first, List.of(), first);
    Card after = next(before, first, List.of(Certificates.serial(old)), first);

    assertThat(founded.updated(before).vouchesFor(List.of(old))).isTrue();
    assertThat(founded.updated(after).updated(before).vouchesFor(List.of(old))).isFalse();
  }

  @Test
  void aReaderAtAnyEditionGetsToTheLatestAndARetiredKeySignsNothing() {
    List<Card> history = new ArrayList<>(List.of(Card.blank("alder")));
    history.add(next(history.getLast(), first, List.of("1"), first));
    history.add(next(history.getLast(), first, List.of("1", "2"), first));
    history.add(next(history.getLast(), first, List.of("1", "2"), first, second));
    history.add(next(history.getLast(), second, List.of("1", "2", "3"), first, second));
    history.add(next(history.getLast(), second, List.of(), second));
    history.add(next(history.getLast(), second, List.of("4"), second));
    Card latest = history.getLast();

    assertThat(latest.editions()).extracting(Edition::number).containsExactly(1, 3, 4, 5, 6);
    for (Card known : history) {
      Operator reader = founded.updated(known).updated(latest);
      assertThat(founded.updated(reader.card()).authorities())
          .containsExactly(second.identity().certificate());
      assertThat(reader.vouchesFor(List.of(old))).isFalse();
      assertThatThrownBy(() -> reader.updated(next(latest, first, List.of(), first)))
          .hasMessageContaining("edition 7 is not signed");
    }
  }

  @Test
  void aLaterEditionThatAPeerPassesOnDoesNotUndoARevocation() {
    Card revoking = next(Card.blank("alder"), first, List.of(Certificates.serial(old)), first);
    Card stale = next(next(Card.blank("alder"), first, List.of(), first), first, List.of(), first);

    assertThat(founded.updated(revoking).updated(stale).vouchesFor(List.of(old))).isFalse();
  }

  /** Two copies of a folder go their own ways, and a host hears of both in any order. */
  @Test
  void whatEitherOfTwoFoldersShutOutStaysOutInAnyOrderAndAfterARestart() {
    X509Certificate other = second.issue(HOST).certificate();
    Card common = next(Card.blank("alder"), first, List.of(), first, second);
    Edition.Move move = new Edition.Move("alder-1", "h.example:1", 2);
    Card moved =
        common.with(
            second.sign(new Edition(2, common.authorities(), List.of(move), List.of(), "")));
    Card revoked = next(common, second, List.of(Certificates.serial(other)), first, second);
    Card retired = next(revoked, second, List.of(), second);
    Card stale = common;
    for (int edition = 2; edition < 6; edition++) {
      stale = next(stale, second, List.of("a"), first, second);
    }

    List<Card> cards = new ArrayList<>(List.of(common, moved, revoked, retired, stale));
    Random random = new Random(1);
    for (int order = 0; order < 40; order++) {
      Collections.shuffle(cards, random);
      Operator host = founded;
      for (Card card : cards) {
        host = host.updated(card);
      }
      for (Operator reader : List.of(host, founded.updated(host.card()))) {
        assertThat(reader.vouchesFor(List.of(old))).isFalse();
        assertThat(reader.vouchesFor(List.of(other))).isFalse();
        assertThat(reader.card().revokes("a")).isTrue();
        assertThat(reader.moveOf(new HostId("alder-1"))).contains(move);
        assertThat(reader.vouchesFor(List.of(second.issue(HOST).certificate()))).isTrue();
        assertThat(cards).noneMatch(reader.card()::lacksAnyOf);
      }
    }
  }

  @Test
  void aRetiredKeyCannotRevokeUnderAnOldNumber() {
    X509Certificate sound = second.issue(HOST).certificate();
    Card retired =
        next(next(Card.blank("alder"), first, List.of(), first, second), second, List.of(), second);
    Card forged =
        next(Card.blank("alder"), first, List.of(Certificates.serial(sound)), first, second);

    assertThat(founded.updated(retired).updated(forged).card()).isEqualTo(retired);
  }

  @Test
  void anEditionCannotBeAltered() {
    Edition signed = next(Card.blank("alder"), first, List.of("1f"), first).editions().getFirst();
    Edition altered =
        new Edition(1, signed.authorities(), List.of(), List.of(), signed.signature());

    assertThatThrownBy(() -> founded.updated(Card.blank("alder").with(altered)))
        .hasMessageContaining("not signed");
  }

  @Test
  void anAuthorityCanEndorseASuccessorAndAProcessCannot() {
    X509Certificate renewed = second.issue(HOST).certificate();
    Identity process = first.issue(HOST);
    X509Certificate byProcess = new Authority("alder", process).issue(HOST).certificate();

    assertThat(founded.vouchesFor(List.of(renewed))).isFalse();
    assertThat(founded.vouchesFor(List.of(renewed, first.endorse(second)))).isTrue();
    assertThat(founded.vouchesFor(List.of(renewed, old))).isFalse();
    assertThat(founded.vouchesFor(List.of(byProcess, process.certificate()))).isFalse();
  }

  private static Card next(
      Card card, Authority signer, List<String> revoked, Authority... trusted) {
    List<String> authorities =
        Stream.of(trusted).map(each -> Certificates.encode(each.identity().certificate())).toList();
    return card.with(
        signer.sign(new Edition(card.number() + 1, authorities, List.of(), revoked, "")));
  }
}
