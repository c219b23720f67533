package org.tidewater.server.http.write;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.tidewater.api.json.Approval;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.OpenAccount;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.api.json.Wire;
import org.tidewater.files.instruct.InstructionRow;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reallocation;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Remarks;
import org.tidewater.ledger.command.Revision;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tag;
import org.tidewater.replica.seal.LedgerKey;
import org.tidewater.replica.seal.Secrets;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.loop.Entropy;
import org.tidewater.server.translate.ApprovalViews;
import org.tidewater.server.translate.Fields;
import org.tidewater.server.translate.Orders;

/** The writes that may come in a batch, and the secrets that they need. */
public final class Writes {
  private final Entropy entropy = new Entropy();
  private final Function<LedgerName, LedgerKey> keys;
  private final Map<LedgerName, Secrets> secrets = new ConcurrentHashMap<>();

  /** One at a time, which bounds what they take of the heap. */
  private final Executor longBatches =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().name("batches").factory());

  public final Write<OpenAccount> opens =
      new Write<>(
          OpenAccount.class,
          longBatches,
          _ -> open -> new Command.Open(Orders.account("account", open.account())));
  public final Write<Approval.Decision> decisions =
      new Write<>(Approval.Decision.class, longBatches, _ -> ApprovalViews::decision);
  public final Write<InstructionRequest> instructions =
      instructing(
          InstructionRequest.class,
          InstructionRequest::reference,
          (terms, caller) -> Orders.settle(terms, caller.replica().name(), caller.rulebook()));
  public final Write<InstructionRequest> claims =
      new Write<>(
          InstructionRequest.class,
          longBatches,
          request ->
              instructions
                  .commands(request)
                  .andThen(Command.Instruct.class::cast)
                  .andThen(claiming(request)));
  public final Write<MoveRequest> moves =
      instructing(
          MoveRequest.class,
          MoveRequest::reference,
          (move, caller) -> Orders.move(move, caller.instruments()));
  public final Write<SupplyRequest> issues =
      instructing(
          SupplyRequest.class,
          SupplyRequest::reference,
          (issue, caller) -> Orders.issue(issue, caller.instruments()));
  public final Write<SupplyRequest> redemptions =
      instructing(
          SupplyRequest.class,
          SupplyRequest::reference,
          (redemption, caller) -> Orders.redeem(redemption, caller.instruments()));

  public Writes(Function<LedgerName, LedgerKey> keys) {
    this.keys = keys;
  }

  private <T> Write<T> instructing(
      Class<T> type, Function<T, String> references, BiFunction<T, Caller, Order> orders) {
    return new Write<>(type, longBatches, request -> commands(request, references, orders)::apply);
  }

  /** For the rows of a file. Any thread may use the result. */
  public Function<InstructionRow, Command.Instruct> ofRows(Request request) {
    return commands(
        request,
        row -> row.instruction().reference(),
        (row, caller) -> Orders.settle(row, caller.replica().name(), caller.rulebook()));
  }

  /** Any thread may use the result. */
  public Function<Command.Instruct, Command.Request> claiming(Request request) {
    boolean isCertain = request.flag(Wire.CERTAIN);
    Secrets own = secretsOf(request.caller());
    return old ->
        new Command.Claim(old, isCertain, own.ifPooled(old.client(), old.reference(), old.order()));
  }

  private Secrets secretsOf(Caller caller) {
    return secrets.computeIfAbsent(caller.replica().name(), keys.andThen(Secrets::new));
  }

  private <T> Function<T, Command.Instruct> commands(
      Request request, Function<T, String> references, BiFunction<T, Caller, Order> orders) {
    Caller caller = request.caller();
    long afterRefusal = request.number(Wire.AFTER_REFUSAL, 0, Long.MAX_VALUE, 0);
    long priority = request.number("priority_revision", 0, Integer.MAX_VALUE, -1);
    int accounts = (int) request.number("seen_reallocation", 0, Reallocation.LAST, -1);
    Secrets own = secretsOf(caller);
    return document ->
        instruct(
            own,
            caller.client(),
            Orders.reference(references.apply(document)),
            seeing(priority, accounts, orders.apply(document, caller)),
            afterRefusal);
  }

  private static Order seeing(long priorityRevision, int reallocation, Order order) {
    if (priorityRevision < 0 && reallocation < 0) {
      return order;
    } else if (order instanceof Order.Settle amendment
        && order.amendment() > 0
        && order.reallocation() == 0) {
      Remarks seen = amendment.remarks().seeing(new Revision(priorityRevision));
      return amendment.remarked(reallocation < 0 ? seen : seen.seeingReallocation(reallocation));
    }
    throw Fields.invalid(
        priorityRevision < 0 ? "seen_reallocation" : "priority_revision",
        "this is only for an amendment");
  }

  Command.Instruct instruct(
      Secrets own, ClientId client, Reference reference, Order order, long afterRefusal) {

    boolean needsTag = order instanceof Order.Settle purchase && purchase.mayBid();
    return new Command.Instruct(
        client,
        reference,
        order,
        order instanceof Order.Settle settle && settle.needsSecret()
            ? own.of(client, reference, settle)
            : null,
        entropy.nextLong(),
        needsTag ? new Tag(entropy.nextLong()) : Tag.NONE,
        afterRefusal);
  }
}
