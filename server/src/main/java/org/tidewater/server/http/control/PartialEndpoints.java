package org.tidewater.server.http.control;

import io.netty.buffer.ByteBuf;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.PartialSettings;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.partial.PartialPolicies;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.read.ReadEndpoints;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.write.Write;
import org.tidewater.server.translate.Documents;
import org.tidewater.server.translate.Fields;

/** Shows and sets which sub-trees' trades may settle in parts. */
public final class PartialEndpoints {
  private PartialEndpoints() {}

  public static void show(Request request, Reply reply) {
    AccountPath account = request.parameter("account", AccountPath::new);
    ReadEndpoints.fresh(
        request.caller(), ledger -> view(ledger.partialPolicies(), account), reply, reply::ok);
  }

  public static void set(Request request, ByteBuf body, Reply reply) {
    PartialSettings.Setting setting = Documents.read(PartialSettings.Setting.class, body);
    Write.submit(
        request.caller(),
        new Command.SetPartials(
            new Subtree(Fields.optional("account", setting.account(), AccountPath::new)),
            setting.on(),
            request.revision(Field.PARTIALS_REVISION)),
        reply);
  }

  private static PartialSettings view(PartialPolicies policies, @Nullable AccountPath account) {
    return new PartialSettings(
        policies.of(account),
        policies.settings().stream()
            .map(own ->
                new PartialSettings.Setting(
                    Objects.toString(own.subtree().top(), null), own.policy()))
            .toList(),
        policies.revision().number());
  }
}
