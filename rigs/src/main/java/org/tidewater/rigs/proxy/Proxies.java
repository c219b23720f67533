package org.tidewater.rigs.proxy;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.tidewater.cli.layout.LoopPlan;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.layout.Routing;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.server.config.Address;

/** Puts a wire that can be cut between each pair of processes, in each direction. */
public final class Proxies implements Routing, Closeable {
  private record Route(String from, String to, Proxy wire) {}

  private final List<Route> routes = new ArrayList<>();

  @Override
  public Address dial(ProcessPlan from, ProcessPlan to, LoopPlan loop) throws IOException {
    Proxy wire = new Proxy(loop.peer());
    routes.add(new Route(from.name(), to.name(), wire));
    return wire.address();
  }

  /** Cuts the wires between the chosen pairs of processes, and returns what mends them. */
  public Runnable cut(BiPredicate<String, String> chosen, boolean reset) {
    List<Proxy> wires = wires(chosen);
    wires.forEach(wire -> wire.cut(reset));
    return () -> wires.forEach(Proxy::mend);
  }

  /** Cuts the wires between two groups of processes, both ways. */
  public Runnable cut(List<NodeProcess> one, List<NodeProcess> other, boolean reset) {
    List<String> these = one.stream().map(NodeProcess::name).toList();
    List<String> those = other.stream().map(NodeProcess::name).toList();
    return cut(
        (from, to) ->
            (these.contains(from) && those.contains(to))
                || (those.contains(from) && these.contains(to)),
        reset);
  }

  /** Delays what crosses the wires between the chosen pairs of processes, for good. */
  public void slow(BiPredicate<String, String> chosen, Duration delay, Duration jitter) {
    wires(chosen).forEach(wire -> wire.slow(delay, jitter));
  }

  @Override
  public void close() throws IOException {
    for (Route route : routes) {
      route.wire().close();
    }
  }

  private List<Proxy> wires(BiPredicate<String, String> chosen) {
    return routes.stream()
        .filter(each -> chosen.test(each.from(), each.to()))
        .map(Route::wire)
        .toList();
  }
}
