package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartList;
import org.tidewater.ledger.command.PartRule;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Pooling;
import org.tidewater.ledger.command.Reallocation;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Remarks;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.command.Until;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Ticket;

/** Alpha sells to beta, whose funds each send their own part of the purchase. */
class PoolsTest extends LostSpanFixture {
  private static final Reference POOL = new Reference("pool");
  private static final AccountPath THIRD = new AccountPath("third");

  /** A replica gives all the parts of a pool the same. */
  private static final Secret SECRET = new Secret(1, 2, 3, 4);

  @BeforeEach
  void openThird() {
    net.apply("beta", new Command.Open(THIRD));
  }

  private Command.Instruct part(String name, AccountPath account, long shares, int size) {
    Order.Settle order =
        new Order.Settle(
                Side.RECEIVE,
                Split.of(SHARE, new Amount(shares), account),
                TestNetwork.split(EURO, 10 * shares),
                deadline,
                Scope.NETWORK,
                0,
                null)
            .named(byName(Side.RECEIVE, account, ID).names())
            .remarked(
                Remarks.NONE
                    .described("of " + name, PartList.NONE)
                    .in(new Remarks.Pool(POOL, size)));
    return new Command.Instruct(CLIENT, new Reference(name), order, SECRET, 1, Tag.NONE);
  }

  private static Command.Instruct changed(
      Command.Instruct part, UnaryOperator<Order.Settle> change) {
    return part.with(change.apply(Pooling.orderOf(part)));
  }

  private Instruction named(String reference) {
    return beta().lookUp(CLIENT, new Reference(reference));
  }

  private TestNetwork.Handle sell() {
    return net.instruct("alpha", byName(Side.DELIVER, TestNetwork.MAIN, ID));
  }

  private List<String> outcomes() {
    return beta().events(CLIENT, 0, 100).outcomes().stream()
        .filter(one -> !one.reference().value().matches("r\\d+"))
        .map(one -> one.reference() + " " + one.status())
        .toList();
  }

  @Test
  void nothingLeavesUntilTheLastPartOpensOneBlock() {
    net.pass(5_000);
    net.hops.clear();
    send(part("b", OTHER, 30, 3));
    send(part("a", THIRD, 6, 3));
    net.restoreTwin("beta");

    assertThat(net.hops).noneMatch(hop -> hop.from().equals("beta"));
    assertThat(named("a").standing().cause()).isEqualTo(Standing.Cause.POOL);
    assertThat(Pooling.orderOf(part("a", THIRD, 6, 3))).isEqualTo(named("a").order());

    TestNetwork.Handle sale = sell();
    send(part("c", TestNetwork.MAIN, 4, 3));
    net.pass(10_000);

    assertThat(sale.status()).isEqualTo(Status.SETTLED);
    assertThat(outcomes()).containsExactly("pool SETTLED");
    assertThat(holdings().get(1)).isEqualTo(30);
    assertThat(net.holding("beta", THIRD, SHARE).balance().units()).isEqualTo(6);
    assertThat(((Order.Settle) named("b").order()).remarks().parts().all())
        .singleElement()
        .isEqualTo(
            new PartList.Part("b", "other", BigDecimal.valueOf(30), "fund/main", 300, 0, "of b"));
    net.assertEverythingEnds();
  }

  @Test
  void twoSplitsOfOneBlockSendTheSameBytesAtTheSameTimes() {
    List<String> even =
        heardOutside(at -> List.of(at.part("a", OTHER, 20, 2), at.part("b", THIRD, 20, 2)));
    List<String> uneven =
        heardOutside(at ->
            List.of(
                at.part("x", THIRD, 1, 3),
                at.part("y", TestNetwork.MAIN, 2, 3),
                at.part("z", OTHER, 37, 3)));

    assertThat(uneven).isEqualTo(even).anyMatch(hop -> hop.contains("Settled"));
  }

  private static List<String> heardOutside(Function<PoolsTest, List<Command.Instruct>> parts) {
    PoolsTest world = new PoolsTest();
    world.fundAndBackUp();
    world.introduce();
    world.openThird();
    TestNetwork net = world.net;
    List<String> heard = new ArrayList<>();
    net.tamper =
        hop -> {
          heard.add(net.nowMillis + " " + hop + " " + hop.message());
          return hop.message();
        };
    List<Command.Instruct> all = parts.apply(world);
    world.sell();
    for (Command.Instruct part : all.subList(1, all.size())) {
      net.apply("beta", part);
      net.pass(3_000 / (all.size() - 1));
    }
    net.apply("beta", all.getFirst());
    net.pass(20_000);
    return heard;
  }

  @Test
  void aCopyOfAPartChangesNothingAndOtherTermsConflict() {
    Command.Instruct first = part("a", OTHER, 30, 2);
    for (int round = 0; round < 2; round++) {
      assertThat(send(first)).extracting("created").isEqualTo(round == 0);
    }
    assertThat(named("pool").standing().cause()).isEqualTo(Standing.Cause.POOL);
    send(part("b", THIRD, 10, 2));

    assertThat(((Result.Accepted) send(first)).instruction().reference()).isEqualTo(POOL);
    assertRefused(part("a", OTHER, 31, 2), Refusal.REFERENCE_CONFLICT);
    assertRefused(part("c", TestNetwork.MAIN, 1, 2), Refusal.POOL_CLOSED);
    assertRefused(changed(first, one -> one.remarked(Remarks.NONE)), Refusal.REFERENCE_CONTROLLED);
  }

  private void assertRefused(Command request, Refusal reason) {
    assertThat(send(request)).extracting("reason").isEqualTo(reason);
  }

  @Test
  void aPartThatDoesNotFitIsRefusedByNameAndTheOthersWait() {
    send(part("a", OTHER, 30, 2));

    assertThat(send(part("size", THIRD, 10, 3)))
        .isEqualTo(new Result.Refused(Refusal.POOL_DIFFERS, Field.POOL));
    assertThat(send(changed(part("late", THIRD, 10, 2), one -> one.withDeadline(net.in(999_000)))))
        .isEqualTo(new Result.Refused(Refusal.POOL_DIFFERS, Field.DEADLINE));
    assertRefused(part("twice", OTHER, 10, 2), Refusal.POOL_HAS_ACCOUNT);
    assertRefused(part("nobody", new AccountPath("none"), 10, 2), Refusal.UNKNOWN_ACCOUNT);
    assertRefused(request("pool", byName(Side.RECEIVE, OTHER, ID)), Refusal.REFERENCE_CONFLICT);

    send(new Command.Cancel(CLIENT, new Reference("a")));
    assertThat(send(part("twice", OTHER, 10, 2)))
        .as("a late copy")
        .isInstanceOf(Result.Refused.class);
    assertThat(beta().waitingParts().get()).isEmpty();
  }

  @Test
  void onlyTheSumsMustAgreeWithATicket() {
    Ticket ticket = alphasTicket();
    UnaryOperator<Order.Settle> byTicket = one -> one.named(PartyNames.NONE).withTicket(ticket);
    send(changed(part("a", OTHER, 30, 2), byTicket));

    assertRefused(changed(part("short", THIRD, 9, 2), byTicket), Refusal.TICKET_MISMATCH);
    send(changed(part("b", THIRD, 10, 2), byTicket));

    assertThat(outcomes()).containsExactly("pool SETTLED");
  }

  @Test
  void aPartIsCancelledAloneOnlyUntilItsBlockOpens() {
    send(part("wrong", OTHER, 29, 3));
    send(new Command.Cancel(CLIENT, new Reference("wrong")));
    send(changed(part("a", THIRD, 6, 3), LostSpanFixture::held));
    assertRefused(new Control.Hold(CLIENT, POOL, false), Refusal.POOL_INCOMPLETE);
    send(part("right", OTHER, 30, 3));
    send(part("c", TestNetwork.MAIN, 4, 3));
    sell();
    net.pass(10_000);

    assertThat(named("c").status()).as("one part is held").isEqualTo(Status.HELD);
    assertRefused(new Command.Cancel(CLIENT, new Reference("c")), Refusal.PART_OF_BLOCK);
    send(new Control.Hold(CLIENT, POOL, false));
    net.pass(10_000);

    assertThat(outcomes()).containsExactly("wrong CANCELLED", "pool SETTLED");
    assertThat(named("wrong").status()).isEqualTo(Status.CANCELLED);
  }

  @ParameterizedTest
  @CsvSource({"true, CANCELLED", "false, EXPIRED"})
  void aPoolThatIsNotCompleteEndsWhole(boolean isCancelled, Status end) {
    long emptyBytes = beta().usedBytes();
    send(part("a", OTHER, 30, 3));
    send(part("b", THIRD, 6, 3));
    assertThat(beta().usedBytes()).isGreaterThan(emptyBytes + 2_000);
    if (isCancelled) {
      send(new Command.Cancel(CLIENT, POOL));
    }

    net.idle("beta", 3_600_000);

    assertThat(outcomes()).containsExactly("pool " + end);
    assertThat(named("a").status()).isEqualTo(end);
    assertThat(beta().waitingParts().get()).isEmpty();
    net.restoreTwin("beta");
  }

  @Test
  void afterALossItsPartsAreLostUnlessTheirBlockIsClaimed() {
    List<Command.Instruct> parts = List.of(part("a", OTHER, 30, 2), part("b", THIRD, 10, 2));
    send(parts.getFirst());
    backUp();
    sell();
    send(parts.getLast());
    net.pass(10_000);
    lose("beta");
    net.pass(1_000);
    assertThat(named("a").status()).isEqualTo(Status.LOST);

    claim(Pooling.gather(parts, UnaryOperator.identity(), new Hasher()));

    assertThat(named("a").status()).isEqualTo(Status.SETTLED);
    assertThat(holdings().get(1)).isEqualTo(30);
  }

  @Test
  void aClaimFindsThePartsThatCameInTheLostSpan() {
    List<Command.Instruct> parts = List.of(part("a", OTHER, 30, 2), part("b", THIRD, 10, 2));
    backUp();
    sell();
    parts.forEach(this::send);
    net.pass(10_000);
    lose("beta");
    net.pass(1_000);

    claim(Pooling.gather(parts, UnaryOperator.identity(), new Hasher()));

    assertThat(named("a")).extracting(Instruction::status).isEqualTo(Status.SETTLED);
    assertThat(named("b")).extracting(Instruction::status).isEqualTo(Status.SETTLED);
    assertThat(send(changed(parts.getLast(), order -> order.remarked(Remarks.NONE))))
        .isInstanceOf(Result.Refused.class);
  }

  @Test
  void soDoesOneThatASecondPersonApproves() {
    List<Command.Instruct> parts = List.of(part("a", OTHER, 30, 2), part("b", THIRD, 10, 2));
    backUp();
    sell();
    parts.forEach(this::send);
    net.pass(10_000);
    lose("beta");
    net.pass(1_000);
    send(new Approving.SetRule(FOUR_EYES, Revision.ANY));
    assertThat(claim(Pooling.gather(parts, UnaryOperator.identity(), new Hasher())))
        .isEqualTo(refused(Refusal.AWAITS_APPROVAL));
    net.restoreTwin("beta");

    String id = beta().proposals().waiting("", net.nowMillis).findFirst().orElseThrow().id();
    send(
        new Access.FromFile(new ClientId("second"), Rights.TRADER, new Approving.Decide(id, true)));

    assertThat(named("a")).extracting(Instruction::status).isEqualTo(Status.SETTLED);
    assertThat(holdings().get(1)).isEqualTo(30);
  }

  @Test
  @ExpectedToFail(value = "other-trade-id-passes-as-copy", withExceptions = AssertionError.class)
  void aPartWithAnotherTradeIdIsNoCopy() {
    Function<String, Command.Instruct> withId =
        id ->
            changed(
                part("a", OTHER, 30, 2),
                one -> one.remarked(one.remarks().described("TRAD\u001f" + id, PartList.NONE)));
    send(withId.apply("trade-1"));

    assertThat(send(withId.apply("trade-2"))).isInstanceOf(Result.Refused.class);
  }

  @Test
  void aRefusedPartStaysRefusedThoughTheOthersComeToFitIt() {
    Ticket ticket = alphasTicket();
    UnaryOperator<Order.Settle> byTicket = one -> one.named(PartyNames.NONE).withTicket(ticket);
    Command.Instruct refused = changed(part("last", THIRD, 10, 2), byTicket);
    send(changed(part("wrong", OTHER, 29, 2), byTicket));
    assertRefused(refused, Refusal.TICKET_MISMATCH);
    send(new Command.Cancel(CLIENT, new Reference("wrong")));
    send(changed(part("right", OTHER, 30, 2), byTicket));

    assertRefused(refused, Refusal.TICKET_MISMATCH);
    send(changed(part("new", TestNetwork.MAIN, 10, 2), byTicket));
    assertThat(outcomes()).containsExactly("wrong CANCELLED", "pool SETTLED");
    assertThat(net.holding("beta", THIRD, SHARE).balance().units()).isZero();
  }

  @Test
  void aPoolOfOneNeverGoesInParts() {
    for (String ledger : List.of("alpha", "beta")) {
      net.apply(ledger, new Command.SetPartials(Subtree.WHOLE, true, Revision.ANY));
    }
    net.fund("beta", EURO, 1_000_000_000);
    long shares = 2 * net.balance("alpha", SHARE);
    PartRule tenths = new PartRule(new Leg(SHARE, new Amount(shares / 10)), false);
    Order.Settle sale = byName(Side.DELIVER, TestNetwork.MAIN, ID);
    UnaryOperator<Order.Settle> large =
        one ->
            Reallocation.of(
                one.remarked(one.remarks().splitting(tenths)),
                0,
                TestNetwork.split(SHARE, shares),
                TestNetwork.split(EURO, 1_000_000_000));
    send(changed(part("only", OTHER, 1, 1), large));
    net.instruct("alpha", large.apply(sale));
    net.pass(20_000);

    assertThat(named("only").match().isMatched()).isTrue();
    assertThat(named("only").parts()).isNull();
  }

  @Test
  void afterAReallocationEachPartStillLeadsToItsBlockAndThoseThatStayAreListed() {
    List<Command.Instruct> parts = List.of(part("a", OTHER, 30, 2), part("b", THIRD, 10, 2));
    parts.forEach(this::send);
    Order.Settle block = ((Order.Settle) named("pool").order()).remarked(Remarks.NONE);
    Split shares =
        new Split(
            SHARE,
            List.of(
                new Allocation(OTHER, new Amount(30)),
                new Allocation(TestNetwork.MAIN, new Amount(10))));
    send(request("pool", Reallocation.of(block, 1, shares, block.cash())));
    net.restoreTwin("beta");

    assertThat(parts)
        .map(this::send)
        .extracting("instruction.reference", "created")
        .containsOnly(tuple(POOL, false));
    assertThat(((Order.Settle) named("pool").order()).remarks().parts().all())
        .map(PartList.Part::reference)
        .containsExactly("a");
    assertRefused(new Command.Cancel(CLIENT, new Reference("b")), Refusal.PART_OF_BLOCK);
  }

  @Test
  void theCopiesInOneEntryDecodeTheirBlockOnce() {
    List<Command.Instruct> parts = List.of(part("a", OTHER, 30, 2), part("b", THIRD, 10, 2));
    parts.forEach(this::send);
    List<Result> answers = beta().applyAll(net.nowMillis, List.<Command>copyOf(parts));

    List<Split> legs =
        answers.stream()
            .map(one -> ((Order.Settle) ((Result.Accepted) one).instruction().order()).securities())
            .toList();
    assertThat(legs.getFirst()).isSameAs(legs.getLast());
  }

  @Test
  void anInstructionThatCameAloneJoinsNoPoolByBeingSentAgain() {
    Command.Instruct pooled = part("a", OTHER, 30, 2);
    send(changed(pooled, one -> one.remarked(Remarks.NONE)));

    assertRefused(pooled, Refusal.REFERENCE_CONFLICT);
  }

  private Grant trader(String name, ClientId client, Subtree subtree, char token) {
    Grant grant =
        new Grant(
            new CredentialName(name),
            client,
            Rights.TRADER,
            subtree,
            String.valueOf(token).repeat(64));
    assertThat(send(new Access.Issue(grant))).isEqualTo(Result.DONE);
    return grant;
  }

  @Test
  void aDeskCannotEndAWiderClientsPoolThoughOnlyItsOwnPartHasCome() {
    Grant desk = trader("desk", new ClientId("desk"), new Subtree(OTHER), '1');
    send(
        changed(
            part("a", OTHER, 30, 2),
            one ->
                Reallocation.of(one, 0, one.securities(), Split.of(EURO, new Amount(300), OTHER))));

    assertRefused(
        new Access.Signed(desk, new Command.Cancel(CLIENT, POOL)), Refusal.UNKNOWN_REFERENCE);
    assertThat(named("pool").status()).isEqualTo(Status.PENDING);
  }

  @Test
  void aCopyOfAPartAdoptsTheBlockThatARevokedCredentialHadAskedFor() {
    ClientId house = new ClientId("house");
    Grant first = trader("first", house, Subtree.WHOLE, '1');
    Grant second = trader("second", house, Subtree.WHOLE, '2');
    Grant checker = trader("checker", new ClientId("checker"), Subtree.WHOLE, '3');
    send(new Approving.SetRule(FOUR_EYES, Revision.ANY));
    Order.Settle free =
        Reallocation.of(
            Pooling.orderOf(part("a", OTHER, 1, 1)), 0, TestNetwork.split(SHARE, 1), null);
    Order.Settle delivery =
        new Order.Settle(Side.DELIVER, free.securities(), null, deadline, Scope.NETWORK, 0, null)
            .named(free.names())
            .remarked(free.remarks());
    Command.Instruct part =
        new Command.Instruct(house, new Reference("a"), delivery, SECRET, 1, Tag.NONE);
    send(new Access.Signed(first, part));
    send(new Access.Revoke(first.name()));
    Supplier<Command> approval =
        () ->
            new Access.Signed(
                checker,
                new Approving.Decide(
                    beta().proposals().stopping(house, POOL, net.nowMillis).id(), true));
    assertRefused(approval.get(), Refusal.MAKER_REVOKED);

    send(new Access.Signed(second, part));
    assertThat(send(approval.get())).isEqualTo(Result.DONE);
  }

  @Test
  void aClaimEndsTheWaitOfPartsThatWereSentAgainAndKnowsTheirCopies() {
    List<Command.Instruct> parts = List.of(part("a", OTHER, 30, 2), part("b", THIRD, 10, 2));
    backUp();
    sell();
    parts.forEach(this::send);
    net.pass(10_000);
    lose("beta");
    net.pass(1_000);
    assertThat(send(parts.getFirst())).isInstanceOf(Result.Accepted.class);
    assertThat(send(parts.getLast())).isInstanceOf(Result.Refused.class);

    claim(Pooling.gather(parts, UnaryOperator.identity(), new Hasher()));
    assertThat(beta().waitingParts().get()).isEmpty();
    assertThat(parts).map(this::send).extracting("instruction.status").containsOnly(Status.SETTLED);
    assertRefused(part("b", THIRD, 11, 2), Refusal.REFERENCE_CONFLICT);
    assertThat(outcomes()).containsExactly("pool SETTLED");
  }

  @Test
  void aBlockThatWasReallocatedInTheLostSpanIsClaimedWithItsLastAccounts() {
    List<Command.Instruct> parts = List.of(part("a", OTHER, 30, 2), part("b", THIRD, 10, 2));
    backUp();
    PartyNames noCommonId = byName(Side.RECEIVE, OTHER, null).names();
    parts.forEach(part -> send(changed(part, one -> one.named(noCommonId))));
    Order.Settle block = ((Order.Settle) named("pool").order()).remarked(Remarks.NONE);
    Command.Instruct last =
        request(
            "pool",
            Reallocation.of(block, 1, Split.of(SHARE, new Amount(40), OTHER), block.cash()));
    send(last);
    net.instruct("alpha", byName(Side.DELIVER, TestNetwork.MAIN, null));
    net.pass(10_000);
    lose("beta");
    Command claim = new Command.Claim(last, false, Pooling.secretOf(block, SECRET, new Hasher()));
    for (int copy = 0; copy < 3; copy++) {
      send(claim);
    }

    assertThat(named("pool").status()).isEqualTo(Status.SETTLED);
    assertThat(holdings().get(1)).isEqualTo(40);
  }

  @Test
  void aReleaseThatWasRefusedWhileThePoolWaitedLiftsNoHoldOfItsBlock() {
    send(changed(part("a", OTHER, 30, 2), LostSpanFixture::held));
    Control release = new Control.Hold(CLIENT, POOL, false, new Revision(1));
    assertRefused(release, Refusal.POOL_INCOMPLETE);
    send(part("b", THIRD, 10, 2));
    net.restoreTwin("beta");

    assertRefused(release, Refusal.REVISION_CONFLICT);
    send(new Control.Hold(CLIENT, POOL, false, named("pool").standing().holdRevision()));
    assertThat(named("pool").isHeld()).isFalse();
  }

  @Test
  void anIncompletePoolEndsAtTheCalendarsCutOffThoughThatIsPastMidnightInUtc() {
    SettlementDate day = SettlementDate.ofDay(net.nowMillis / SettlementDate.DAY_MILLIS + 1);
    send(
        changed(
            part("a", OTHER, 30, 2),
            one -> one.deferred(day, false).ending(new Until.CutOff(day))));
    int six = 18 * 3_600;
    publish(
        new BusinessCalendar(
            "",
            List.of(new BusinessCalendar.Offset(0, -8 * 3_600)),
            0x7f,
            List.of(),
            new BusinessCalendar.Hours(0, six, six, six)));

    net.idle("beta", day.nominalDeadline().epochMillis() + 3_600_000 - net.nowMillis);
    net.restoreTwin("beta");
    assertThat(named("a").status()).isEqualTo(Status.PENDING);
    net.idle("beta", 3_700_000);
    assertThat(named("a").status()).isEqualTo(Status.EXPIRED);
  }
}
