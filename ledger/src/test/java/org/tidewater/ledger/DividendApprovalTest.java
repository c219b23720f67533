package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.ApprovalRule;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.corporate.OwnInstructions;
import org.tidewater.ledger.oversight.Proposal;
import org.tidewater.protocol.value.Amount;

/** Who may decide what of a corporate action, once time has passed since it was asked for. */
class DividendApprovalTest extends ActionFixture {
  private static final Result AWAITS = new Result.Refused(Refusal.AWAITS_APPROVAL, Field.NONE);

  @Test
  void anAnnouncementThatIsApprovedTooLateIsRefusedForItsRecordTime() {
    requireFourEyes("M");
    assertThat(announce(terms(ID))).isEqualTo(AWAITS);
    passUntil(recordMillis - 1_000);

    assertThat(approveTheFirst("M"))
        .isEqualTo(new Result.Refused(Refusal.RECORD_TIME_TOO_NEAR, Field.RECORD_TIME));

    assertThat(view("M")).isNull();
    assertThat(waiting("M")).isEmpty();
  }

  @Test
  void twoCorrectionsThatWaitCanBothBeApprovedButNoConfirmationFromBeforeThem() {
    fundAgent(1_000);
    net.hold(hop -> hop.to().equals("alpha"));
    announce();
    passRecordTime();
    move("alpha", MAIN, OTHER, SHARE, 10);
    net.release();
    payAndWait();
    requireFourEyes("alpha");
    Revision seen = view("alpha").revision();
    CorporateAction second = new CorporateAction.Correct(ID, MAIN, new Amount(100), seen);
    for (CorporateAction word :
        List.of(
            new CorporateAction.Correct(ID, OTHER, Amount.ZERO, seen),
            second,
            new CorporateAction.Confirm(ID, seen))) {
      assertThat(net.apply("alpha", word)).isEqualTo(AWAITS);
      net.pass(10);
    }

    assertThat(approveTheFirst("alpha")).isEqualTo(Result.DONE);
    assertThat(net.apply("alpha", second)).isEqualTo(AWAITS);
    assertThat(approveTheFirst("alpha")).isEqualTo(Result.DONE);
    assertThat(approveTheFirst("alpha"))
        .isEqualTo(new Result.Refused(Refusal.REVISION_CONFLICT, Field.ACTION_REVISION));

    net.apply("alpha", new CorporateAction.Confirm(ID, view("alpha").revision()));
    assertThat(approveTheFirst("alpha")).isEqualTo(Result.DONE);
    net.pass(2_000);
    assertThat(dividends()).isEqualTo(Map.of("alpha main", 370L));
  }

  @Test
  void nobodyHoldsOrCancelsTheLedgersOwnSale() {
    announce();
    payAndWait();
    Reference sale = new Reference("sale-1");
    assertThat(net.ledgers.get("alpha").lookUp(OwnInstructions.CLIENT, sale).standing())
        .isNotNull();

    assertThat(
            List.of(
                net.apply("alpha", new Control.Hold(OwnInstructions.CLIENT, sale, true)),
                net.apply("alpha", new Command.Cancel(OwnInstructions.CLIENT, sale))))
        .containsOnly(new Result.Refused(Refusal.FORBIDDEN, Field.NONE));
  }

  private void requireFourEyes(String ledger) {
    net.apply(
        ledger,
        new Approving.SetRule(new ApprovalRule(true, false, false, List.of()), Revision.ANY));
  }

  private List<Proposal> waiting(String ledger) {
    return net.ledgers.get(ledger).proposals().waiting("", net.nowMillis).toList();
  }

  private Result approveTheFirst(String ledger) {
    Command.Request approval = new Approving.Decide(waiting(ledger).getFirst().id(), true);
    return net.apply(
        ledger, new Access.FromFile(new ClientId("second"), Rights.OPERATOR, approval));
  }
}
