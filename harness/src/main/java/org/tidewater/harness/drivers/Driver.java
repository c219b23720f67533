package org.tidewater.harness.drivers;

import java.io.IOException;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.harness.replay.Answer;
import org.tidewater.harness.replay.Party;
import org.tidewater.harness.replay.Replay;
import org.tidewater.harness.replay.Share;
import org.tidewater.network.client.Clients;
import org.tidewater.protocol.value.LedgerName;

/** Replays its part of each list of trades that one lead sends. */
public final class Driver implements AutoCloseable {
  private final Line line;
  private final Clients clients;
  private final Consumer<String> out;

  /** Throws, and closes the socket, unless a lead is at its other end. */
  public Driver(Socket socket, Clients clients, Consumer<String> out) throws IOException {
    line = new Line(socket);
    this.clients = clients;
    this.out = out;
  }

  /** Returns when the lead has finished. */
  public void serve() throws IOException {
    Deque<Part> prepared = new ArrayDeque<>();
    Part part = null;
    try {
      Signal signal = line.next();
      if (signal != Signal.NETWORK) {
        throw new IOException("the lead began with " + signal);
      }
      Assignment assignment = Assignment.read(line.in);
      out.accept("Driving " + assignment.ledgers().size() + " ledgers");
      while ((signal = line.next()) != Signal.END) {
        if (signal == Signal.TRADES) {
          prepared.push(new Part(assignment, Excerpt.read(line.in, assignment)));
          line.send(Signal.READY);
          continue;
        }
        part = signal == Signal.GO ? prepared.poll() : part;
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
    line.send(Signal.FAILED, to -> to.writeUTF(String.valueOf(cause.getMessage())));
    line.flush();
  }

  /** One replay. */
  private final class Part implements Share {
    private final Assignment assignment;
    private final Excerpt excerpt;
    private final Replay replay;
    private @Nullable Thread thread;
    private long startEpochMillis;

    Part(Assignment assignment, Excerpt excerpt) {
      this.assignment = assignment;
      this.excerpt = excerpt;
      replay = new Replay(assignment.topology(), excerpt.trades, clients, this);
    }

    void take(Signal signal) throws IOException {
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
        line.send(Signal.DONE);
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
          Signal.TICKET,
          to -> {
            to.writeInt(excerpt.number(trade));
            to.writeUTF(ticket);
          });
    }

    @Override
    public void told(int trade, Party party, Answer answer) {
      line.send(
          Signal.TOLD,
          to -> {
            to.writeInt(excerpt.number(trade));
            Line.write(to, party);
            Line.write(to, answer);
          });
    }

    @Override
    public void refused(int trade, Party party, String reason) {
      line.send(
          Signal.REFUSED,
          to -> {
            to.writeInt(excerpt.number(trade));
            Line.write(to, party);
            to.writeUTF(reason);
          });
    }
  }
}
