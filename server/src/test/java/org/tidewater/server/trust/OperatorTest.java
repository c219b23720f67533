package org.tidewater.server.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Edition;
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
    history.add(next(history.getLast(), first, List.of("2"), first));
    history.add(next(history.getLast(), first, List.of(), first, second));
    history.add(next(history.getLast(), second, List.of("3"), first, second));
    history.add(next(history.getLast(), second, List.of(), second));
    history.add(next(history.getLast(), second, List.of("4"), second));
    Card latest = history.getLast();

    assertThat(latest.editions()).extracting(Edition::number).containsExactly(1, 3, 5, 6);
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
  @ExpectedToFail(value = "stale-folder-rerun-unrevokes", withExceptions = AssertionError.class)
  void aLaterEditionThatAPeerPassesOnDoesNotUndoARevocation() {
    Card revoking = next(Card.blank("alder"), first, List.of(Certificates.serial(old)), first);
    Card stale = next(next(Card.blank("alder"), first, List.of(), first), first, List.of(), first);

    assertThat(founded.updated(revoking).updated(stale).vouchesFor(List.of(old))).isFalse();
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
