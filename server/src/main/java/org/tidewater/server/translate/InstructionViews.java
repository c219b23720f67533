package org.tidewater.server.translate;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.CorporateAction;
import org.tidewater.api.json.Description;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.Pool;
import org.tidewater.api.json.Receipt;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.api.json.Timeline;
import org.tidewater.api.text.Decimals;
import org.tidewater.api.text.SettlementDay;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartList;
import org.tidewater.ledger.command.PartRule;
import org.tidewater.ledger.command.Pooling;
import org.tidewater.ledger.command.Remarks;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.view.Notices.Notice;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Ticket;

/** An instruction as the API shows it. {@code nowMillis} judges whether it is overdue. */
public final class InstructionViews {
  private InstructionViews() {}

  public static Receipt receipt(Result.Accepted accepted, long nowMillis) {
    Instruction instruction = accepted.instruction();
    return new Receipt(
        instruction.reference().value(),
        status(instruction, nowMillis),
        accepted.created(),
        issuedTicket(instruction),
        event(instruction),
        MatchViews.matching(instruction.match(), instruction.status()));
  }

  public static Outcome outcome(Instruction finished) {
    return outcome(Notice.of(finished));
  }

  public static Outcome outcome(Notice finished) {
    return new Outcome(
        finished.event(),
        finished.reference().value(),
        status(finished.status()),
        Instant.ofEpochMilli(finished.finishedMillis()),
        MatchViews.matching(finished.match(), finished.status()),
        PartViews.of(finished.divided(), finished.match()));
  }

  /** For an instruction that is open, or for a viewer who may read this client's events. */
  public static InstructionState state(ClientId client, Instruction instruction, long nowMillis) {
    return state(client, instruction, nowMillis, null, true);
  }

  /** {@code numbered} says whether the viewer may know the number of its outcome. */
  public static InstructionState state(
      ClientId client,
      Instruction instruction,
      long nowMillis,
      @Nullable Consistency consistency,
      boolean numbered) {
    return state(client, instruction, nowMillis, consistency, numbered, null);
  }

  public static InstructionState state(
      ClientId client,
      Instruction instruction,
      long nowMillis,
      @Nullable Consistency consistency,
      boolean numbered,
      @Nullable List<CorporateAction.ClaimDue> claimDue) {
    String reference = instruction.reference().value();
    Order order = instruction.order();
    Standing standing = instruction.standing();
    return new InstructionState(
        reference,
        client.value(),
        status(instruction, nowMillis),
        instruction.cancelRequested(),
        instruction.isHeld(),
        standing == null ? null : standing.holdRevision().number(),
        priority(instruction),
        standing == null ? null : standing.priorityRevision().number(),
        WaitingViews.of(instruction, nowMillis),
        timeline(instruction),
        issuedTicket(instruction),
        date(MatchViews.settlesFrom(instruction)),
        moment(instruction.dueMillis()),
        numbered ? event(instruction) : null,
        moment(instruction.finishedMillis()),
        order instanceof Order.Settle settle ? request(reference, settle) : null,
        order instanceof Order.Move(var from, var to, var leg, var opening)
            ? MoveRequest.of(reference, from.value(), to.value(), leg.asset(), leg.amount().units())
                .asOpening(opening)
            : null,
        order instanceof Order.Issue(var account, var leg, var opening)
            ? supply(reference, account, leg).asOpening(opening)
            : null,
        order instanceof Order.Redeem(var account, var leg)
            ? supply(reference, account, leg)
            : null,
        consistency,
        MatchViews.matching(instruction.match(), instruction.status()),
        MatchViews.matchedAmount(instruction),
        instruction.match() == null ? null : instruction.match().counterpartyCancels(),
        MatchViews.nearMiss(instruction),
        FailViews.businessDay(standing == null ? null : standing.schedule()),
        (instruction.asLost() != null && instruction.asLost().settledOtherwise()) ? true : null,
        order instanceof Order.Settle settle
            ? Description.ofLine(settle.remarks().description())
            : null,
        order instanceof Order.Settle settle ? pool(reference, settle) : null,
        PartViews.of(instruction),
        claimDue);
  }

  private static @Nullable Pool pool(String reference, Order.Settle order) {
    Remarks.Pool awaited = order.remarks().pool();
    boolean isGathered = Pooling.isGathered(order);
    List<Pool.Part> parts =
        isGathered
            ? order.remarks().parts().all().stream().map(part -> part(part, order.cash())).toList()
            : List.of();
    List<Pool.Part> shown = parts.isEmpty() ? null : parts;
    if (awaited != null) {
      return new Pool(awaited.id().value(), awaited.size(), shown);
    }
    return isGathered ? new Pool(reference, null, shown) : null;
  }

  private static Pool.Part part(PartList.Part part, @Nullable Split cash) {
    return new Pool.Part(
        part.reference(),
        part.account(),
        part.quantity().toPlainString(),
        cash == null ? null : part.cashAccount(),
        cash == null ? null : Decimals.format(cash.asset(), part.cashUnits()),
        cash == null || part.accruedUnits() == 0
            ? null
            : Decimals.format(cash.asset(), part.accruedUnits()),
        Description.ofLine(part.description()));
  }

  private static @Nullable Integer priority(Instruction instruction) {
    if (instruction.standing() != null) {
      return instruction.standing().priority();
    }
    return instruction.asLost() == null ? null : instruction.asLost().priority();
  }

  /** The request that would make this order, with every value in its plainest spelling. */
  public static InstructionRequest request(String reference, Order.Settle order) {
    Instant deadline = Instant.ofEpochMilli(order.deadline().epochMillis());
    InstructionRequest.Builder request =
        order.side() == Side.DELIVER
            ? InstructionRequest.deliver(reference, deadline)
            : InstructionRequest.receive(reference, deadline);
    addLeg(request, order.securities());
    addLeg(request, order.cash());
    if (order.cash() != null) {
      request.accruedInterest(order.cash().asset(), order.accruedUnits());
    }
    PartRule rule = order.remarks().partRule();
    if (rule.least() != null) {
      Leg least = rule.least().rescaled(requireNonNull(order.securities()).asset());
      request.leastPart(least.asset(), least.amount().units());
    }
    if (rule.stance() != PartRule.Stance.UNSTATED) {
      request.whole(rule.isWhole());
    }
    ByName terms = order.byName();
    if (terms != null) {
      request
          .byName(String.valueOf(order.names().counterparty()))
          .commonId(Objects.toString(terms.commonId(), null))
          .tradeDate(MatchViews.tradeDate(terms.tradeDay()))
          .allegement(terms.allegement() == 0 ? null : Long.toString(terms.allegement()))
          .amendment(terms.amendment());
    }
    InstructionRequest built =
        request
            .priority(order.priority() == 0 ? null : order.priority())
            .internal(order.scope().isInternal() ? order.scope().stepsUp() : null)
            .ticket(order.ticket() == null ? null : order.ticket().text())
            .settlementDate(date(order.date()))
            .hold(order.held())
            .reallocation(order.reallocation())
            .party(Objects.toString(order.names().party(), null))
            .counterparty(Objects.toString(order.names().counterparty(), null))
            .build();
    return built.with(InstructionField.DEADLINE, Deadlines.format(order));
  }

  static @Nullable String date(SettlementDate date) {
    return date.isStated() ? SettlementDay.format(date) : null;
  }

  private static void addLeg(InstructionRequest.Builder request, @Nullable Split split) {
    if (split == null) {
      return;
    }
    if (split.allocations().size() == 1) {
      Allocation only = split.allocations().getFirst();
      request.leg(split.asset(), only.amount().units(), only.account().value());
    } else {
      Map<String, Long> shares = new LinkedHashMap<>();
      split
          .allocations()
          .forEach(share -> shares.put(share.account().value(), share.amount().units()));
      request.block(split.asset(), shares);
    }
  }

  private static SupplyRequest supply(String reference, AccountPath account, Leg leg) {
    return SupplyRequest.of(reference, account.value(), leg.asset(), leg.amount().units());
  }

  private static InstructionStatus status(Instruction instruction, long nowMillis) {
    return instruction.status() == Status.LOCKED && instruction.isOverdue(nowMillis)
        ? InstructionStatus.OVERDUE
        : status(instruction.status());
  }

  static InstructionStatus status(Status status) {
    return switch (status) {
      case HELD -> InstructionStatus.HELD;
      case SCHEDULED -> InstructionStatus.SCHEDULED;
      case SHORT -> InstructionStatus.SHORT;
      case PENDING -> InstructionStatus.PENDING;
      case LOCKED -> InstructionStatus.LOCKED;
      case SETTLED -> InstructionStatus.SETTLED;
      case EXPIRED -> InstructionStatus.EXPIRED;
      case CANCELLED -> InstructionStatus.CANCELLED;
      case IRREGULAR -> InstructionStatus.IRREGULAR;
      case LOST -> InstructionStatus.LOST;
      case PARTLY_SETTLED -> InstructionStatus.PARTLY_SETTLED;
    };
  }

  private static @Nullable Timeline timeline(Instruction instruction) {
    var steps = instruction.timeline();
    return steps == null
        ? null
        : new Timeline(
            Instant.ofEpochMilli(steps.instructedMillis()),
            moment(steps.fundedMillis()),
            moment(steps.lockedMillis()),
            moment(steps.cutoffMillis()),
            moment(steps.rungMillis()),
            Instant.ofEpochMilli(steps.expiryMillis()),
            steps.attempts());
  }

  private static @Nullable String issuedTicket(Instruction instruction) {
    boolean issuer =
        instruction.order() instanceof Order.Settle settle
            && settle.holdsSecret()
            && settle.remarks().pool() == null;
    Ticket ticket = issuer ? instruction.ticket() : null;
    return ticket == null ? null : ticket.text();
  }

  private static @Nullable Long event(Instruction instruction) {
    return instruction.event() == 0 ? null : instruction.event();
  }

  private static @Nullable Instant moment(long epochMillis) {
    return epochMillis == 0 ? null : Instant.ofEpochMilli(epochMillis);
  }
}
