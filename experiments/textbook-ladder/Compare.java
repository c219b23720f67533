import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Host;
import org.tidewater.replica.Replica;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.client.History;
import org.tidewater.simulator.client.Party;
import org.tidewater.simulator.seed.SeedRun;
import org.tidewater.simulator.world.Machine;
import org.tidewater.simulator.world.Violation;

/** Runs the seeds that have no cheater, and counts half-done trades and time spent locked. */
final class Compare {
  private record Result(
      boolean minorityOnly, boolean stopped, int settled, int halfDone, List<Long> lockMillis) {}

  /** How long each party's own ledger shows it as locked, over all its attempts. */
  private static final class LockTimer implements Machine.Watcher {
    private final Simulation simulation;
    private final Map<LedgerName, Long> applied = new HashMap<>();
    private final Map<Party, Long> sinceMicros = new HashMap<>();
    private final Map<Party, Long> totalMicros = new HashMap<>();

    LockTimer(Simulation simulation) {
      this.simulation = simulation;
    }

    @Override
    public void turned(Machine machine, Host host) {
      for (Replica replica : host.replicas()) {
        long index = replica.status().appliedIndex();
        if (index > applied.getOrDefault(replica.name(), 0L)) {
          applied.put(replica.name(), index);
          simulation.history().parties().stream()
              .filter(party -> party.ledger().equals(replica.name()) && isTrade(party))
              .forEach(party -> look(replica, party));
        }
      }
    }

    private void look(Replica replica, Party party) {
      Instruction now = replica.inspect().lookUp(History.client(party.ledger()), party.reference());
      long micros = simulation.world().timeline().micros();
      if (now != null && now.status() == Status.LOCKED) {
        sinceMicros.putIfAbsent(party, micros);
      } else if (sinceMicros.remove(party) instanceof Long since) {
        totalMicros.merge(party, micros - since, Long::sum);
      }
    }
  }

  public static void main(String[] args) {
    List<Result> results =
        LongStream.rangeClosed(Long.parseLong(args[1]), Long.parseLong(args[2]))
            .parallel()
            .mapToObj(SeedRun::new)
            .filter(run -> run.simulation().oracle().trust().cheaters().isEmpty())
            .map(Compare::play)
            .toList();
    print(args[0], "minorities", results.stream().filter(Result::minorityOnly).toList());
    print(args[0], "long", results.stream().filter(one -> !one.minorityOnly()).toList());
  }

  private static Result play(SeedRun run) {
    LockTimer timer = new LockTimer(run.simulation());
    run.simulation().cluster().watch(timer);
    boolean stopped = false;
    try {
      run.run();
    } catch (Violation violation) {
      stopped = true;
      System.err.println(violation.getMessage());
    }
    // A ticket may have been given to two buyers, so a trade is all the parties under one hash.
    Collection<List<Party>> trades =
        run.simulation().history().parties().stream()
            .filter(party -> isTrade(party) && party.hash().isPresent())
            .collect(Collectors.groupingBy(Party::hash))
            .values();
    return new Result(
        run.isMinorityOnly(),
        stopped,
        (int) trades.stream().filter(trade -> settled(trade) == 2).count(),
        (int) trades.stream().filter(Compare::isHalfDone).count(),
        timer.totalMicros.values().stream().map(micros -> micros / 1_000).toList());
  }

  private static boolean isTrade(Party party) {
    return party.order() instanceof Order.Settle settle && settle.kind() == Kind.TRADE;
  }

  private static long settled(List<Party> trade) {
    return trade.stream().filter(Party::isSettled).count();
  }

  private static boolean isHalfDone(List<Party> trade) {
    return settled(trade) % 2 == 1
        || trade.stream().anyMatch(party -> party.outcome().equals(Optional.of(Status.IRREGULAR)));
  }

  private static void print(String protocol, String faults, List<Result> results) {
    List<Long> millis = new ArrayList<>(List.of(0L));
    results.forEach(one -> millis.addAll(one.lockMillis()));
    millis.sort(null);
    System.out.printf(
        Locale.ROOT,
        "%-18s %-10s %5d %7d %8d %9d %8d %8.0f %7d %7d %7d%n",
        protocol,
        faults,
        results.size(),
        results.stream().filter(Result::stopped).count(),
        results.stream().mapToInt(Result::settled).sum(),
        results.stream().mapToInt(Result::halfDone).sum(),
        results.stream().filter(one -> one.halfDone() > 0).count(),
        millis.stream().mapToLong(one -> one).average().orElseThrow(),
        millis.get(millis.size() / 2),
        millis.get(millis.size() * 99 / 100),
        millis.getLast());
  }
}
