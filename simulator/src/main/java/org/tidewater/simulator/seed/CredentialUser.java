package org.tidewater.simulator.seed;

import java.util.List;
import java.util.function.Consumer;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * Issues a credential for one account, uses it throughout a run, and revokes it part of the way.
 */
final class CredentialUser {
  private static final int USES = 8;

  private final Simulation simulation;
  private final LedgerName ledger;
  private final AccountPath account;
  private final Grant grant;
  private final Dice dice;
  private boolean issued;
  private boolean revoking;
  private boolean revoked;

  CredentialUser(Simulation simulation, LedgerName ledger, AccountPath account, Dice dice) {
    this.simulation = simulation;
    this.ledger = ledger;
    this.account = account;
    this.dice = dice;
    String name = ClientHistory.marker(ledger) + "key";
    grant =
        new Grant(
            new CredentialName(name),
            new ClientId(name),
            Rights.TRADER,
            new Subtree(account),
            "0".repeat(64));
  }

  void schedule() {
    send(
        new Access.Issue(grant),
        result -> {
          demand(result.equals(Result.DONE), result);
          issued = true;
        });
    simulation.after(dice.nextInt(ClientTraffic.BUSY_MILLIS), this::revoke);
    for (int left = USES; left > 0; left--) {
      simulation.after(dice.nextInt(ClientTraffic.LAST_DEADLINE_MILLIS), this::use);
    }
  }

  private void revoke() {
    if (issued) {
      revoking = true;
      send(
          new Access.Revoke(grant.name()),
          result -> {
            demand(result.equals(Result.DONE), result);
            revoked = true;
            use();
          });
    }
  }

  /** Opening an account that is open changes nothing, so only the answer shows. */
  private void use() {
    if (!issued) {
      return;
    }
    boolean inside = dice.percent(70);
    boolean afterRevocation = revoked;
    Command.Open open = new Command.Open(inside ? account : new AccountPath(grant.name().value()));
    Result whileValid =
        inside ? Result.DONE : new Result.Refused(Refusal.OUTSIDE_SUBTREE, Field.ACCOUNT);
    send(
        new Access.Signed(grant, open),
        result ->
            demand(
                result.equals(new Result.Refused(Refusal.REVOKED, Field.NONE))
                    ? revoking
                    : !afterRevocation && result.equals(whileValid),
                result));
  }

  private void demand(boolean holds, Result result) {
    if (!holds) {
      throw Promise.CONTROL.broken((revoked ? "revoked " : "") + grant + " got " + result);
    }
  }

  private void send(Access request, Consumer<Result> done) {
    simulation
        .clients()
        .submit(ledger, List.of(request), results -> done.accept(results.getFirst()));
  }
}
