package org.tidewater.cli.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.client.Subscription;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "follow",
    description = "Prints this client's outcomes as they happen, across any failover.")
public final class FollowCommand extends LedgerCommand {
  @Option(
      names = "--after",
      paramLabel = "EVENT",
      description = "Starts after this event; 0 is the beginning (default: only new ones).")
  private @Nullable Long after;

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "Stops after this many (default: never).")
  private long count = Long.MAX_VALUE;

  @Override
  protected boolean run(LedgerClient client) {
    if (count < 1) {
      throw misuse("--count is at least 1");
    }
    // A subscription would try a wrong address for ever, in silence.
    long newest = client.credentials().whoAmI().join().lastEvent();
    long start = after != null ? after : newest;
    AtomicLong printed = new AtomicLong();
    CompletableFuture<Void> enough = new CompletableFuture<>();
    try (Subscription subscription =
        client.follow(
            start,
            outcome -> {
              if (!enough.isDone()) {
                print(outcome, DocumentText.of(outcome));
                out().flush();
                // Only the stream underneath knows of a pipe whose reader has gone.
                if (System.out.checkError() || printed.incrementAndGet() >= count) {
                  enough.complete(null);
                }
              }
            })) {
      CompletableFuture.anyOf(enough, subscription.ended()).join();
    }
    return true;
  }
}
