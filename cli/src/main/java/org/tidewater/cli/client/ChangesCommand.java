package org.tidewater.cli.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.ChangeClient;
import org.tidewater.api.client.FileClient;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.client.Subscription;
import org.tidewater.api.json.Allegement;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.StatusChange;
import org.tidewater.api.json.Wire;
import org.tidewater.files.iso.Writer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "changes",
    sortOptions = false,
    description =
        "Prints each change of status, outcome and allegement, once you have started them.")
public final class ChangesCommand extends LedgerCommand {
  @Option(names = "--start", description = "Has the ledger keep this client's changes from now on.")
  private boolean start;

  @Option(names = "--stop", description = "Has it forget them, and keep no more.")
  private boolean stop;

  @Option(
      names = "--after",
      paramLabel = "NUMBER",
      description =
          "Begins after this change (default: the oldest kept, or with --follow only new ones).")
  private @Nullable Long after;

  @Option(names = "--follow", description = "Prints them as they happen, across any failover.")
  private boolean follow;

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "With --follow: stops after this many (default: never).")
  private long count = Long.MAX_VALUE;

  @Option(names = "--iso", description = "As sese.024, sese.025, sese.028 and sese.029 messages.")
  private boolean iso;

  @Override
  protected void checkOptions() {
    if (start || stop) {
      refuseIdle("with --start or --stop", "--after", "--follow", "--iso");
    }
    if (!follow) {
      refuseIdle("without --follow", "--count");
    }
    if (iso) {
      refuseIdle("on ISO 20022 messages", "--json");
    }
    require(!(start && stop), "give --start or --stop");
    require(count > 0, "--count is at least 1");
  }

  @Override
  protected boolean run(LedgerClient client) {
    ChangeClient changes = client.changes();
    if (start) {
      long last = changes.start().join();
      print(Map.of("last", last), "Changes are being kept. For new ones, give --after " + last);
    } else if (stop) {
      print(changes.stop().join(), "Changes are no longer kept.");
    } else if (follow) {
      follow(changes);
    } else {
      note("For later changes, give --after " + (iso ? listInIso(client.files()) : list(changes)));
    }
    return true;
  }

  /** Up to the newest that there was at the start, or a busy ledger would never let it end. */
  private long list(ChangeClient changes) {
    StatusChange.Page page = changes.page(after, Wire.MAX_PAGE_SIZE).join();
    for (long newest = page.last(); ; ) {
      page.changes().forEach(this::show);
      long seen = page.changes().isEmpty() ? page.last() : page.changes().getLast().number();
      if (seen >= newest) {
        return seen;
      }
      page = changes.page(seen, Wire.MAX_PAGE_SIZE).join();
    }
  }

  private long listInIso(FileClient files) {
    List<String> messages = new ArrayList<>();
    Long seen = after;
    FileClient.Answer page;
    do {
      page = files.changes(seen).join();
      messages.addAll(Writer.messagesOf(page.text()));
      seen = Long.valueOf(requireNonNull(page.next()));
    } while (!page.isLast() && messages.size() < Wire.MAX_PAGE_SIZE);
    out().print(Writer.many(messages));
    if (!page.isLast()) {
      note("More are waiting.");
    }
    return seen;
  }

  private void follow(ChangeClient changes) {
    // A subscription would try a wrong address for ever, in silence.
    long newest = changes.page(null, 1).join().last();
    long from = requireNonNullElse(after, newest);
    CompletableFuture<Void> enough = new CompletableFuture<>();
    AtomicLong printed = new AtomicLong();
    Consumer<Runnable> once =
        printing -> {
          if (!enough.isDone()) {
            printing.run();
            out().flush();
            // Only the stream underneath knows of a pipe whose reader has gone.
            if (System.out.checkError() || printed.incrementAndGet() >= count) {
              enough.complete(null);
            }
          }
        };
    try (Subscription subscription =
        iso
            ? changes.followInIso(from, (number, all) -> once.accept(() -> show(number, all)))
            : changes.follow(from, change -> once.accept(() -> show(change)))) {
      CompletableFuture.anyOf(enough, subscription.ended()).join();
    }
  }

  private void show(long number, List<String> messages) {
    messages.forEach(out()::println);
    out().println("<!-- change " + number + " -->");
  }

  private void show(StatusChange change) {
    InstructionState state = change.instruction();
    Allegement alleged = change.allegement();
    String text =
        state == null
            ? "%s  %s  by %s"
                .formatted(
                    requireNonNull(alleged).id(), Json.name(change.kind()), alleged.counterparty())
            : Stream.of(
                    state.reference(),
                    Json.name(state.status()),
                    state.matching() == null ? null : Json.name(state.matching()),
                    state.waiting() == null ? null : state.waiting().text())
                .filter(Objects::nonNull)
                .collect(joining("  "));
    print(change, change.number() + "  " + text);
  }
}
