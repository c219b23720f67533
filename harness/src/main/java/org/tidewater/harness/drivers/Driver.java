package org.tidewater.harness.drivers;

import java.io.IOException;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.harness.replay.FinalAnswer;
import org.tidewater.harness.replay.Replay;
import org.tidewater.harness.replay.Share;
import org.tidewater.harness.replay.TradeSide;
import org.tidewater.network.client.Clients;
import org.tidewater.protocol.value.LedgerName;

/** Replays its part of each list of trades that one lead sends. */
public final class Driver implements AutoCloseable {
  private final DriverConnection line;
  private final Clients clients;
  private final Consumer<String> out;

  /** Throws, and closes the socket, unless a lead is at its other end. */
  public Driver(Socket socket, Clients clients, Consumer<String> out) throws IOException {
    line = new DriverConnection(socket);
    this.clients = clients;
    this.out = out;
  }

  /** Returns when the lead has finished. */
  public void serve() throws IOException {
    Deque<Part> prepared = new ArrayDeque<>();
    Part part = null;
    try {
      DriverMessage signal = line.next();
      if (signal != DriverMessage.NETWORK) {
        throw new IOException("the lead began with " + signal);
      }
      Assignment assignment = Assignment.read(line.in);
      out.accept("Driving " + assignment.ledgers().size() + " ledgers");
      while ((signal = line.next()) != DriverMessage.END) {
        if (signal == DriverMessage.TRADES) {
          prepared.push(new Part(assignment, DriverTrades.read(line.in, assignment)));
          line.send(DriverMessage.READY);
          continue;
        }
        part = signal == DriverMessage.GO ? prepared.poll() : part;
        if (part == null) {
          throw new IOException("the lead sent " + signal + " before any trades");
        }
        part.take(signal);
      }
    } catch (IOException | RuntimeException e) {
      fail(e);
      throw e;
    } finally {
      if (part != null) {
        part.stop();
      }
    }
  }

  @Override
  public void close() {
    line.close();
  }

  private void fail(Exception cause) {
    line.send(DriverMessage.FAILED, to -> to.writeUTF(String.valueOf(cause.getMessage())));
    line.flush();
  }

  /** One replay. */
  private final class Part implements Share {
    private final Assignment assignment;
    private final DriverTrades excerpt;
    private final Replay replay;
    private @Nullable Thread thread;
    private long startEpochMillis;

    Part(Assignment assignment, DriverTrades excerpt) {
      this.assignment = assignment;
      this.excerpt = excerpt;
      replay =
          new Replay(assignment.topology(), excerpt.trades, clients, this)
              .paired(assignment.pairing());
    }

    void take(DriverMessage signal) throws IOException {
      switch (signal) {
        case GO -> {
          startEpochMillis = line.in.readLong();
          thread = Thread.ofPlatform().daemon().name("replay").start(this::run);
        }
        case TICKET -> replay.hearTicket(excerpt.index(line.in.readInt()), line.in.readUTF());
        case NO_TICKET -> replay.hearRefusal(excerpt.index(line.in.readInt()));
        default -> throw new IOException("the lead sent " + signal);
      }
    }

    void stop() {
      if (thread != null) {
        thread.interrupt();
      }
    }

    private void run() {
      try {
        var _ = replay.run(_ -> {});
        line.send(DriverMessage.DONE);
      } catch (InterruptedException | RuntimeException e) {
        fail(e);
      }
    }

    @Override
    public boolean drives(LedgerName ledger) {
      return assignment.ledgers().contains(ledger);
    }

    @Override
    public int drivers() {
      return assignment.drivers();
    }

    @Override
    public long startEpochMillis() {
      return startEpochMillis;
    }

    @Override
    public void passTicket(int trade, String ticket) {
      line.send(
          DriverMessage.TICKET,
          to -> {
            to.writeInt(excerpt.number(trade));
            to.writeUTF(ticket);
          });
    }

    @Override
    public void told(int trade, TradeSide party, FinalAnswer answer, int acceptedMillis) {
      line.send(
          DriverMessage.TOLD,
          to -> {
            to.writeInt(excerpt.number(trade));
            DriverConnection.write(to, party);
            DriverConnection.write(to, answer);
            to.writeInt(acceptedMillis);
          });
    }

    @Override
    public void found(int trade, TradeSide party, FinalAnswer outcome) {
      line.send(
          DriverMessage.FOUND,
          to -> {
            to.writeInt(excerpt.number(trade));
            DriverConnection.write(to, party);
            DriverConnection.write(to, outcome);
          });
    }

    @Override
    public void refused(int trade, TradeSide party, String reason) {
      line.send(
          DriverMessage.REFUSED,
          to -> {
            to.writeInt(excerpt.number(trade));
            DriverConnection.write(to, party);
            to.writeUTF(reason);
          });
    }
  }
}
