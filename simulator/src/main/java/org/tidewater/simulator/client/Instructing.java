package org.tidewater.simulator.client;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Violation.Promise;
import org.tidewater.simulator.world.World;

/** The tries at one instruction, or at one amendment of it. */
final class Instructing implements SimulatedCall.Caller {
  private final Cluster cluster;
  private final World world;
  private final ClientHistory history;
  private final SimulatedParty party;
  private final Supplier<Order> order;
  private final BooleanSupplier bids;
  private final Dice secrets;
  private final Dice entropy;
  private final Dice tags;

  /** What its client looked up once a reallocation had overtaken this amendment, if one has. */
  private Order.@Nullable Settle renewed;

  private long afterRefusal;

  Instructing(
      Cluster cluster,
      ClientHistory history,
      SimulatedParty party,
      Supplier<Order> order,
      BooleanSupplier bids,
      Dice dice) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.history = history;
    this.order = order;
    this.bids = bids;
    this.party = party;
    this.secrets = dice.fork("secrets");
    this.entropy = dice.fork("entropy");
    this.tags = dice.fork("tags");
  }

  /** As a server does, each try draws a new secret, and the first to be logged wins. */
  @Override
  public List<Command.Request> requests() {
    party.requested(world.timeline().micros());
    Secret secret =
        order.get() instanceof Order.Settle settle && settle.needsSecret()
            ? new Secret(
                secrets.nextLong(), secrets.nextLong(), secrets.nextLong(), secrets.nextLong())
            : null;
    if (secret != null) {
      party.drew(secret);
    }
    ClientId client = ClientHistory.client(party.ledger());
    return List.of(
        new Command.Instruct(
            client,
            party.reference(),
            renewed != null ? renewed : order.get(),
            secret,
            entropy.nextLong(),
            bids.getAsBoolean() ? new Tag(tags.nextLong()) : Tag.NONE,
            afterRefusal));
  }

  @Override
  public void gotThrough(long wallMillis) {
    party.instructionGotThrough(wallMillis);
  }

  @Override
  public void changedNothing() {
    party.requestChangedNothing();
  }

  @Override
  public boolean isPutOff(List<Result> results) {
    return results.getFirst() instanceof Result.Refused refused
        && (refused.reason() == Refusal.ATTEMPT_UNDER_WAY || looksAgainAfter(refused))
        && world.timeline().wallMillis() < ((Order.Settle) order.get()).deadline().epochMillis();
  }

  /** An overtaken amendment is tried anew, and says which accounts it replaces. */
  private boolean looksAgainAfter(Result.Refused refused) {
    boolean isOvertaken =
        (refused.reason() == Refusal.REVISION_CONFLICT && refused.field() == Field.REALLOCATION)
            || (renewed != null && refused.reason() == Refusal.REFERENCE_REFUSED);
    if (!isOvertaken
        || !(order.get() instanceof Order.Settle amendment)
        || amendment.reallocation() > 0) {
      return false;
    } else if (!cluster.replicas(party.ledger()).isEmpty()) {
      LedgerReader books = cluster.books(party.ledger());
      ClientId client = ClientHistory.client(party.ledger());
      Instruction seen = books.lookUpBriefly(client, party.reference());
      int accounts = seen == null ? 0 : seen.order().reallocation();
      renewed = amendment.remarked(amendment.remarks().seeingReallocation(accounts));
      party.amending(renewed);
      afterRefusal = books.lastRefusal(client);
    }
    return true;
  }

  @Override
  public void answered(List<Result> results) {
    switch (results.getFirst()) {
      case Result.Accepted accepted -> history.tell(accepted.instruction());
      case Result.Refused refused when refused.reason() != Refusal.REFERENCE_CONFLICT -> {
        world.trace().note(() -> party + " is refused: " + refused.reason());
        party.requestChangedNothing();
        party.refused(refused.reason());
      }
      case Result.Refused _, Result.Done _ ->
          throw Promise.SAVED_ON_A_MAJORITY.broken("instructing " + party + ": " + results);
    }
  }
}
