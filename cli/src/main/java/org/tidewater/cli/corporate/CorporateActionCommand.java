package org.tidewater.cli.corporate;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.CorporateAction;
import org.tidewater.cli.client.Freshness;
import org.tidewater.cli.client.LedgerCommand;
import org.tidewater.cli.client.ProcedureCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "corporate-action",
    description = {
      "Announces, pays and shows dividends and coupons.",
      "The depository's operator announces and pays. Any holder lists, and sees its entitlements."
    },
    subcommands = {
      AnnounceCommand.class,
      CorporateActionCommand.Withdraw.class,
      CorporateActionCommand.Pay.class,
      CorporateActionCommand.Listing.class,
      EntitlementsCommand.class,
      CorporateActionCommand.Claims.class,
      CorporateActionCommand.Correct.class,
      CorporateActionCommand.Confirm.class
    })
public final class CorporateActionCommand {
  static final String ID = "The corporate action's id.";

  @Command(name = "withdraw", description = "At the depository: withdraws one that is unpaid.")
  static final class Withdraw extends LedgerCommand {
    @Parameters(paramLabel = "ID", description = ID)
    private String id = "";

    @Override
    protected boolean run(LedgerClient client) {
      client.corporateActions().withdraw(id).join();
      CorporateAction now = find(client, id);
      print(now, ActionText.of(List.of(now)));
      return true;
    }
  }

  @Command(
      name = "pay",
      description = "At the depository, after the record time: has it paid at its payment time.")
  static final class Pay extends LedgerCommand {
    @Parameters(paramLabel = "ID", description = ID)
    private String id = "";

    @Option(
        names = "--total",
        required = true,
        paramLabel = "DECIMAL",
        description = "What the issuer pays. Nothing is paid unless the proceeds come to this.")
    private String total = "";

    @Override
    protected boolean run(LedgerClient client) {
      client.corporateActions().pay(id, total).join();
      CorporateAction now = find(client, id);
      print(now, ActionText.of(List.of(now)));
      return true;
    }
  }

  @Command(name = "list", description = "Lists those that the ledger has heard of.")
  static final class Listing extends LedgerCommand {
    @Parameters(arity = "0..1", paramLabel = "ID", description = "Only this one.")
    private @Nullable String id;

    @Mixin private Freshness freshness = new Freshness();

    @Override
    protected boolean run(LedgerClient client) {
      List<CorporateAction> all = new ArrayList<>();
      if (id != null) {
        all.add(client.corporateActions().find(id, freshness.consistency()).join());
      } else {
        String cursor = null;
        do {
          CorporateAction.Page page =
              client.corporateActions().list(cursor, freshness.consistency()).join();
          all.addAll(page.actions());
          cursor = page.next();
        } while (cursor != null);
      }
      print(
          new CorporateAction.Page(all, null, freshness.consistency()),
          (all.isEmpty() ? "This ledger has heard of no corporate action." : ActionText.of(all))
              + freshness.caveat());
      return true;
    }
  }

  @Command(
      name = "claims",
      description =
          "Lists the trades whose proceeds went to the wrong side. You pay those by transfer.")
  static final class Claims extends LedgerCommand {
    @Parameters(paramLabel = "ID", description = ID)
    private String id = "";

    @Mixin private Freshness freshness = new Freshness();

    @Override
    protected boolean run(LedgerClient client) {
      List<CorporateAction.Claim> all = new ArrayList<>();
      CorporateAction.Claims page;
      String cursor = null;
      do {
        page = client.corporateActions().claims(id, cursor, freshness.consistency()).join();
        all.addAll(page.claims());
        cursor = page.next();
      } while (cursor != null);
      print(
          new CorporateAction.Claims(page.terms(), all, null, page.consistency()),
          ActionText.ofClaims(page.terms(), all) + freshness.caveat());
      return true;
    }
  }

  @Command(
      name = "correct",
      description = "While a payout is held: states what an account held at the record time.")
  static final class Correct extends ProcedureCommand {
    @Parameters(paramLabel = "ID", description = ID)
    private String id = "";

    @Option(
        names = "--account",
        required = true,
        paramLabel = "ACCOUNT",
        description = "An account, or @CHILD.")
    private String account = "";

    @Option(
        names = "--position",
        required = true,
        paramLabel = "DECIMAL",
        description = "How many.")
    private String position = "";

    @Override
    protected boolean run(LedgerClient client) {
      CorporateAction.Correction correction = new CorporateAction.Correction(id, account, position);
      client.corporateActions().correct(correction, revisionOf(client, id)).join();
      CorporateAction now = find(client, id);
      print(now, ActionText.of(List.of(now)));
      return true;
    }
  }

  @Command(
      name = "confirm",
      description = "While a payout is held: has it paid by the positions as they stand.")
  static final class Confirm extends ProcedureCommand {
    @Parameters(paramLabel = "ID", description = ID)
    private String id = "";

    @Override
    protected boolean run(LedgerClient client) {
      client.corporateActions().confirm(id, revisionOf(client, id)).join();
      CorporateAction now = find(client, id);
      print(now, ActionText.of(List.of(now)));
      return now.waitsFor() != CorporateAction.Wait.CORRECTION;
    }
  }

  /**
   * The write has been answered, so a parent that is cut off must not make it look as if it failed.
   */
  static CorporateAction find(LedgerClient client, String id) {
    return client.corporateActions().find(id, Consistency.AS_IT_STANDS).join();
  }

  private static long revisionOf(LedgerClient client, String id) {
    return Objects.requireNonNullElse(find(client, id).actionRevision(), 0L);
  }
}
