package org.tidewater.server.http.control;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Iterator;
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
import org.tidewater.ledger.oversight.Proposal;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.read.ReadEndpoints;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.write.Write;
import org.tidewater.server.translate.ApprovalViews;
import org.tidewater.server.translate.Documents;

/** Shows and sets what needs a second person, and lists what waits for one. */
public final class ApprovalEndpoints {
  private static final int PAGE_SIZE = 100;

  /** A block's accounts are written out on the loop, so a page ends once it has so much text. */
  private static final int PAGE_CHARACTERS = 100_000;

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
                    "issue a second operator's credential first, with a client of its own, or nobody could approve a change to this rule");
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
    Iterator<Proposal> waiting =
        books
            .proposals()
            .waiting(after, caller.replica().agreedMillis())
            .filter(one -> one.isFor(caller.rights(), caller.subtree()))
            .iterator();
    List<Approval> found = new ArrayList<>();
    String cursor = null;
    int characters = 0;
    while (waiting.hasNext() && found.size() < PAGE_SIZE && characters < PAGE_CHARACTERS) {
      Proposal next = waiting.next();
      cursor = next.cursor();
      Approval view = ApprovalViews.view(next, books).orElse(null);
      if (view != null) {
        found.add(view);
        characters += view.text().length();
      }
    }
    return new Approval.Page(found, waiting.hasNext() ? cursor : null);
  }
}
