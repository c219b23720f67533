package org.tidewater.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.view.Directory.Entry;
import org.tidewater.ledger.view.Directory.State;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.wire.ByteReader;

/**
 * A network that 0.5.0 left with cards of both kinds, trusted and revoked, and with loans and notes
 * on their way. experiments/cards/WriteCardBooks.java says what is in it. Each trade's seller holds
 * it.
 */
class StoredCounterpartiesTest {
  private TestNetwork net;

  StoredCounterpartiesTest() throws IOException {
    open(UnaryOperator.identity());
  }

  /** The edit sees each byte as one character. */
  private void open(UnaryOperator<String> edit) throws IOException {
    net = TestNetwork.standard();
    try (InputStream file = new GZIPInputStream(getClass().getResourceAsStream("cards-0.5.0.gz"))) {
      ByteReader in =
          new ByteReader(
              edit.apply(new String(file.readAllBytes(), ISO_8859_1)).getBytes(ISO_8859_1));
      net.nowMillis = in.readLong();
      List.copyOf(net.ledgers.keySet())
          .forEach(name -> net.goBack(name, in.readList(ByteReader::readBytes)));
    }
    net.ledgers.keySet().forEach(net::restoreTwin);
    net.pass(5_000);
  }

  private Instruction at(String ledger, String reference) {
    return net.ledgers.get(ledger).lookUp(CLIENT, new Reference(reference));
  }

  private Result release(String ledger, String reference) {
    return net.apply(ledger, new Control.Hold(CLIENT, new Reference(reference), false));
  }

  private Stream<State> statesAt(String ledger) {
    return net.ledgers.get(ledger).directory().entries().stream().map(Entry::state);
  }

  private Order.Settle sale(String buyer, ByName byName) {
    return new Order.Settle(
            Side.DELIVER, split(SHARE, 9), split(EURO, 9), net.in(60_000), Scope.NETWORK, 0, null)
        .named(new PartyNames(null, new PartyName(buyer), byName));
  }

  private static Card named(String name, String ledger, int generation) {
    return new Card(new PartyName(name), List.of(), generation, Cards.of(ledger, generation).key());
  }

  private void assertEnd(Status status, String reference, String... ledgers) {
    net.pass(20_000);
    assertThat(ledgers).extracting(ledger -> at(ledger, reference).status()).containsOnly(status);
  }

  @Test
  void aPairWithOwnersOnItsCardsCarriesOn() {
    assertThat(net.ledgers.get("beta").allegements(0, 99)).as("those that were queued").hasSize(8);

    release("fund2", "new");

    assertEnd(Status.SETTLED, "new", "fund2", "beta");
  }

  @ParameterizedTest
  @CsvSource({"alpha, old", "fund1, old-fund"})
  void oneWithoutIsHeldUntilTheSameKeysComeWithTheirOwners(String seller, String reference) {
    assertThat(statesAt(seller).findFirst()).contains(State.NEEDS_NEW_CARD);
    assertThat(at("beta", reference).status()).isEqualTo(Status.HELD);
    assertThat(release(seller, reference))
        .isEqualTo(new Result.Refused(Refusal.COUNTERPARTY_REVOKED, Field.NONE));
    assertThat(net.submit(seller, sale("beta", ByName.PLAIN)))
        .isEqualTo(new Result.Refused(Refusal.COUNTERPARTY_REVOKED, Field.COUNTERPARTY));

    assertThat(Cards.add(net, seller, named("beta", "beta", 2)))
        .as("a new key shows nothing")
        .isEqualTo(new Result.Refused(Refusal.CARD_OF_ANOTHER, Field.NONE));
    Cards.exchange(net, seller, "beta");
    List.of(seller, "beta").forEach(ledger -> release(ledger, reference));

    assertEnd(Status.SETTLED, reference, seller, "beta");
    assertThat(net.ledgers.get("beta").allegements(0, 99))
        .anyMatch(one -> one.counterparty().value().equals(seller));
  }

  @Test
  void itsAliasesStillServeTicketsAndItStopsNoRotation() {
    assertThat(net.instruct("alpha", sale("BETAGB2L", null)).ticket().taker())
        .isEqualTo(new PartyName("beta").digest(at("alpha", "r0").hash()));
    assertThat(net.apply("alpha", new Carding.Rotate(2))).isEqualTo(Result.DONE);
  }

  @Test
  void aRevokedCardOfTheOldReleaseStrandsNoTrade() {
    assertThat(net.submit("alpha", sale("GAMMGB2L", ByName.PLAIN)))
        .isEqualTo(new Result.Refused(Refusal.COUNTERPARTY_REVOKED, Field.COUNTERPARTY));
    Cards.rotate(net, "gamma");
    assertThat(Cards.add(net, "alpha", named("World Fund", "gamma", 1)))
        .isEqualTo(new Result.Refused(Refusal.CARD_REVOKED, Field.NONE));

    net.apply("alpha", new Command.Cancel(CLIENT, new Reference("old-revoked")));
    assertThat(Cards.add(net, "alpha", named("World Fund", "gamma", 2))).isEqualTo(Result.DONE);

    assertEnd(Status.CANCELLED, "old-revoked", "alpha", "gamma");
  }

  @Test
  void norDoesItBlockAnotherLedgersFirstCard() {
    assertThat(Cards.add(net, "alpha", named("gamma", "delta", 1))).isEqualTo(Result.DONE);

    assertThat(statesAt("alpha")).startsWith(State.NEEDS_NEW_CARD, State.REVOKED).hasSize(3);
    assertThat(release("alpha", "old-revoked")).isInstanceOf(Result.Refused.class);
  }

  @Test
  void aRevokedOwnerStillGetsItsTradesBackWithItsNextCard() {
    assertThat(Cards.add(net, "beta", Cards.newest(net, "gamma")))
        .isEqualTo(new Result.Refused(Refusal.CARD_REVOKED, Field.NONE));
    Cards.rotate(net, "gamma");
    Cards.add(net, "beta", Cards.newest(net, "gamma"));
    release("beta", "new-revoked");

    assertEnd(Status.SETTLED, "new-revoked", "beta", "gamma");
  }

  @Test
  void aNameThatHasHadAnotherOwnerTakesNoOpenTradeToItsLast() throws IOException {
    // As if beta had revoked gamma's card under its third name, which is now fund2's.
    open(books -> books.replace("{\"revoked\":{\"4 ", "{\"revoked\":{\"3 "));

    assertThat(Cards.add(net, "beta", Cards.newest(net, "fund2"))).isEqualTo(Result.DONE);
    release("fund2", "new");
    assertThat(release("beta", "new"))
        .isEqualTo(new Result.Refused(Refusal.COUNTERPARTY_REVOKED, Field.NONE));
    net.apply("beta", new Command.Cancel(CLIENT, new Reference("new")));

    assertEnd(Status.CANCELLED, "new", "beta", "fund2");
    net.submit("beta", sale("fund2", ByName.PLAIN));
    net.pass(5_000);
    assertThat(net.ledgers.get("fund2").allegements(0, 99))
        .anyMatch(one -> one.counterparty().value().equals("beta"));
  }

  @Test
  void anIssuerKeepsTheDateThatItHadHeardAndSettlesOnIt() {
    SettlementDate date = SettlementDate.ofDay(net.nowMillis / SettlementDate.DAY_MILLIS + 1);
    net.restoreTwin("alpha");
    assertThat(net.withTwin("alpha"))
        .allMatch(copy -> copy.lookUp(CLIENT, new Reference("dated")).takersDate().equals(date));

    net.tickAt(date.encodedMillis());

    assertEnd(Status.SETTLED, "dated", "alpha", "beta");
    assertThat(at("alpha", "dated").takersDate()).isEqualTo(date);
    net.assertAtRest();
  }

  @Test
  void whatWasOnItsWayIsTakenAndTheBoxesOfOldPairsAreShut() {
    assertThat(net.hops.stream().map(hop -> hop.message().getClass().getSimpleName()))
        .contains("Borrow", "Lent", "Knock");
    assertThat(List.of("fund1", "fund2"))
        .allMatch(fund -> net.ledgers.get(fund).counterparties().mailbox().size() == 0);
    assertThat(net.hops.stream().filter(hop -> hop.toString().equals("alpha>cust1 Shut")))
        .map(hop -> ((Message.Shut) hop.message()).address())
        .filteredOn(address -> address.isDoor())
        .as("alpha's for beta and for a date, and fund1's for beta")
        .hasSizeGreaterThanOrEqualTo(3);
    net.ledgers.keySet().forEach(name -> assertThat(net.health(name).alarms()).as(name).isEmpty());
  }
}
