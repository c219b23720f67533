package org.tidewater.server.http.control;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.function.Function;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Done;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.UpgradeState;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.translate.Documents;
import org.tidewater.server.translate.Fields;

/** An operator's say over a release that is staged. No request can bring code onto a machine. */
public record UpgradeEndpoints(Upgrades upgrades) {
  public void show(Caller caller, Reply reply) {
    reply.ok(upgrades.state(caller.replica().name()));
  }

  public void begin(Caller caller, ByteBuf body, Reply reply) {
    String rules =
        Fields.required(
            "rules", Documents.read(UpgradeState.Switch.class, body).rules(), Function.identity());
    LedgerName ledger = caller.replica().name();
    UpgradeState now = upgrades.state(ledger);
    boolean isNext = rules.equals(now.next());
    if (isNext && now.stage() == UpgradeState.Stage.READY) {
      if (!upgrades.begin(ledger, rules)) {
        throw new ApiException(
            ErrorCode.UNAVAILABLE, null, "this replica does not lead; try another");
      }
    } else if (isNext && now.stage() == UpgradeState.Stage.WARMING) {
      throw new ApiException(ErrorCode.UNAVAILABLE, null, "that release is still warming here");
    } else if (!rules.equals(now.rules())
        && !(isNext && now.stage() == UpgradeState.Stage.SWITCHING)) {
      throw Fields.invalid("rules", "no release with those rules is staged and ready here");
    }
    reply.ok(new Done(true));
  }

  public void cancel(Caller caller, Reply reply) {
    try {
      upgrades.cancel();
    } catch (IOException e) {
      throw new ApiException(ErrorCode.INTERNAL_ERROR, null, "cannot delete releases/next here");
    }
    show(caller, reply);
  }
}
