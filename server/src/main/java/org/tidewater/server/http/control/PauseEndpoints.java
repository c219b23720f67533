package org.tidewater.server.http.control;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.PauseSettings;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.PausePolicy;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.liquidity.PausePolicies;
import org.tidewater.ledger.liquidity.SubtreeSettings;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.read.ReadEndpoints;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.write.Write;
import org.tidewater.server.translate.Documents;
import org.tidewater.server.translate.Fields;

/** Shows and sets each sub-tree's policy for pauses. */
public final class PauseEndpoints {
  private PauseEndpoints() {}

  public static void show(Request request, Reply reply) {
    AccountPath account = request.parameter("account", AccountPath::new);
    ReadEndpoints.fresh(request.caller(), ledger -> view(ledger, account), reply, reply::ok);
  }

  public static void set(Request request, ByteBuf body, Reply reply) {
    PauseSettings.Setting setting = Documents.read(PauseSettings.Setting.class, body);
    PauseSettings.Policy policy = setting.policy();
    Write.submit(
        request.caller(),
        new Command.SetPause(
            new Subtree(Fields.optional("account", setting.account(), AccountPath::new)),
            policy == null ? null : PausePolicy.valueOf(policy.name()),
            request.revision(Field.PAUSE_REVISION)),
        reply);
  }

  private static PauseSettings view(LedgerReader ledger, @Nullable AccountPath account) {
    PausePolicies policies = ledger.pausePolicies();
    return new PauseSettings(
        view(policies.of(account)),
        policies.settings().stream().map(PauseEndpoints::view).toList(),
        policies.revision().number(),
        PauseSettings.WhenLedgerShort.valueOf(ledger.pausesWhenAllShort(account).name()));
  }

  private static PauseSettings.Setting view(SubtreeSettings.Setting<PausePolicy> setting) {
    AccountPath top = setting.subtree().top();
    return new PauseSettings.Setting(top == null ? null : top.value(), view(setting.policy()));
  }

  private static PauseSettings.Policy view(PausePolicy policy) {
    return PauseSettings.Policy.valueOf(policy.name());
  }
}
