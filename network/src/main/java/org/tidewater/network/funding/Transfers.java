package org.tidewater.network.funding;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.Receipt;
import org.tidewater.network.client.Clients;
import org.tidewater.network.funding.Parcel.Block;
import org.tidewater.protocol.value.LedgerName;

/** Settles a batch of one-leg transfers between two ledgers. */
final class Transfers {
  private static final Duration TIME_ALLOWED = Duration.ofMinutes(3);

  /** One end of the transfers: its ledger, and how it books a block. */
  record End(LedgerName ledger, BiConsumer<InstructionRequest.Builder, Block> booking) {}

  private Transfers() {}

  /** Returns once both ends have booked every block. */
  static void settle(Clients clients, End payer, End receiver, List<Block> blocks) {
    Instant deadline = Instant.now().plus(TIME_ALLOWED);
    BlockingQueue<Outcome> outcomes = new LinkedBlockingQueue<>();
    try (Clients.Job job = clients.startJob(outcomes::add)) {
      List<InstructionRequest> receipts = new ArrayList<>();
      for (Block block : blocks) {
        var receive = InstructionRequest.receive(job.reference(receipts.size()), deadline);
        receiver.booking().accept(receive, block);
        receipts.add(receive.build());
      }
      List<Receipt> tickets = instruct(clients, receiver.ledger(), receipts);

      List<InstructionRequest> payments = new ArrayList<>();
      for (int index = 0; index < blocks.size(); index++) {
        var deliver = InstructionRequest.deliver(job.reference(index), deadline);
        payer.booking().accept(deliver, blocks.get(index));
        payments.add(deliver.ticket(requireNonNull(tickets.get(index).ticket())).build());
      }
      instruct(clients, payer.ledger(), payments);

      for (int heard = 0; heard < 2 * blocks.size(); heard++) {
        if (!nextIsSettled(clients, outcomes, deadline)) {
          throw new IllegalStateException(
              "a transfer from " + payer.ledger() + " to " + receiver.ledger() + " did not settle");
        }
      }
    }
  }

  /** Every item's value, or an error that names the ledger. */
  static <T> List<T> accepted(LedgerName ledger, List<ItemResult<T>> results) {
    for (ItemResult<T> result : results) {
      if (result.error() != null) {
        throw new IllegalStateException(ledger + " refused funding: " + result.error());
      }
    }
    return results.stream().map(ItemResult::orThrow).toList();
  }

  private static List<Receipt> instruct(
      Clients clients, LedgerName ledger, List<InstructionRequest> requests) {
    return accepted(ledger, clients.call(ledger, client -> client.instruct(requests)));
  }

  private static boolean nextIsSettled(
      Clients clients, BlockingQueue<Outcome> outcomes, Instant deadline) {
    try {
      while (Instant.now().isBefore(deadline)) {
        Outcome outcome = outcomes.poll(1, TimeUnit.SECONDS);
        if (outcome != null) {
          return outcome.status() == InstructionStatus.SETTLED;
        }
        clients.checkStreams();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return false;
  }
}
