package org.tidewater.server.http.control;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Approval;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.FourEyes;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.Field;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.read.ReadEndpoints;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.write.Write;
import org.tidewater.server.translate.ApprovalViews;
import org.tidewater.server.translate.Documents;

/** Shows and sets what needs a second person, and lists what waits for one. */
public final class ApprovalEndpoints {
  /** Each may be a block, which is read on the loop. */
  private static final int PAGE_SIZE = 100;

  private ApprovalEndpoints() {}

  public static void rule(Caller caller, Reply reply) {
    ReadEndpoints.fresh(
        caller,
        LedgerReader::proposals,
        reply,
        proposals ->
            reply.ok(
                new FourEyes.Current(
                    ApprovalViews.view(proposals.rule()), proposals.revision().number())));
  }

  public static void setRule(Request request, ByteBuf body, Reply reply) {
    Caller caller = request.caller();
    Approving.SetRule change =
        new Approving.SetRule(
            ApprovalViews.rule(Documents.read(FourEyes.class, body)),
            request.revision(Field.RULE_REVISION));
    caller
        .replica()
        .readFresh(
            Set.of(),
            _ -> caller.ledger().authenticator().operators(),
            reply.onAnswer(operators -> {
              if (change.rule().on() && operators < 2) {
                throw new ApiException(
                    ErrorCode.FORBIDDEN,
                    "on",
                    "issue a second operator's credential first, or nobody could approve a change to this rule");
              }
              Write.submit(caller, change, reply);
            }));
  }

  public static void list(Request request, Reply reply) {
    String after = Objects.requireNonNullElse(request.parameter("cursor", Function.identity()), "");
    ReadEndpoints.fresh(
        request.caller(), books -> page(request.caller(), after, books), reply, reply::ok);
  }

  private static Approval.Page page(Caller caller, String after, LedgerReader books) {
    List<Approval> found =
        books
            .proposals()
            .waiting(after, caller.replica().agreedMillis())
            .filter(one -> one.isFor(caller.rights(), caller.subtree()))
            .flatMap(one -> ApprovalViews.view(one, books).stream())
            .limit(PAGE_SIZE + 1)
            .toList();
    return found.size() > PAGE_SIZE
        ? new Approval.Page(found.subList(0, PAGE_SIZE), found.get(PAGE_SIZE - 1).id())
        : new Approval.Page(found, null);
  }
}
