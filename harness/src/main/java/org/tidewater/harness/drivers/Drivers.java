package org.tidewater.harness.drivers;

import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tidewater.harness.replay.Pairing;
import org.tidewater.harness.replay.PreparedReplay;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.protocol.value.LedgerName;

/** The lead's hold on its drivers, for one replay after another. */
public final class Drivers implements AutoCloseable {
  /** Opens a connection on which each end knows that the other may drive this network. */
  public interface Dialler {
    Socket dial(String driver) throws IOException;
  }

  record Remote(String name, DriverConnection line, Assignment assignment) {}

  private final List<Remote> remotes = new ArrayList<>();
  private final Map<LedgerName, DriverConnection> lineOfLedger = new HashMap<>();

  /** Divides the ledgers among the drivers by how busy the workload makes them. */
  public Drivers(List<String> names, Dialler dialler, Workload workload, Pairing pairing)
      throws IOException {
    List<Assignment> assignments = Assignment.divide(workload, names.size(), pairing);
    for (String name : names) {
      Assignment assignment = assignments.get(remotes.size());
      try {
        DriverConnection line = new DriverConnection(dialler.dial(name));
        remotes.add(new Remote(name, line, assignment));
        assignment.ledgers().forEach(ledger -> lineOfLedger.put(ledger, line));
        line.send(DriverMessage.NETWORK, assignment::writeTo);
      } catch (IOException e) {
        close();
        throw new IOException("cannot use the driver at " + name + ": " + e.getMessage(), e);
      }
    }
  }

  /** Returns once every driver has its part. Not during a replay; the last prepared runs first. */
  public PreparedReplay prepare(List<Trade> trades) {
    return new SharedReplay(remotes, lineOfLedger, trades);
  }

  /** The drivers then exit. */
  @Override
  public void close() {
    for (Remote remote : remotes) {
      remote.line.send(DriverMessage.END);
      remote.line.flush();
      remote.line.close();
    }
  }
}
