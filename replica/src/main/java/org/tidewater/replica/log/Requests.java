package org.tidewater.replica.log;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.RandomAccess;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommandCodec;
import org.tidewater.ledger.command.Control;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/** A client's batch, encoded once where it was submitted and known to decode. */
public final class Requests {
  private final int count;
  private final byte[] encoded;
  private final List<Control> controls = new ArrayList<>();
  private int blockWeight;

  /** Where each ends among those bytes. */
  private final int[] ends;

  private Requests(byte[] encoded, int[] ends) {
    this.count = ends.length;
    this.encoded = encoded;
    this.ends = ends;
  }

  private Requests(int count, byte[] encoded) {
    this(encoded, new int[count]);
    // A logged request that did not decode would halt every replica, at every restart.
    ByteReader in = new ByteReader(encoded);
    for (int i = 0; i < count; i++) {
      if (!(CommandCodec.read(in) instanceof Command.Request request)) {
        throw new MalformedException("not a client's request");
      }
      note(Access.unsigned(request));
      ends[i] = encoded.length - in.remaining();
    }
    in.expectEnd();
  }

  private void note(Command.Request request) {
    if (request instanceof Control control) {
      controls.add(control);
    } else if (request instanceof Command.Claim claim) {
      note(claim.request());
    } else if (request instanceof Command.Instruct instruct && instruct.order().weight() > 1) {
      blockWeight += instruct.order().weight();
    }
  }

  List<Control> controls() {
    return controls;
  }

  /** Of the blocks that it instructs. */
  int blockWeight() {
    return blockWeight;
  }

  /** The same requests, encoded now and on any thread, so that {@link #of} has nothing to do. */
  public static List<Command.Request> encodeAhead(List<? extends Command.Request> requests) {
    return new Encoded(List.copyOf(requests), of(requests));
  }

  /** All but those at these places. What was encoded ahead is not encoded again. */
  public static List<Command.Request> without(
      List<? extends Command.Request> requests, BitSet places) {
    List<Command.Request> rest = new ArrayList<>();
    for (int i = places.nextClearBit(0); i < requests.size(); i = places.nextClearBit(i + 1)) {
      rest.add(requests.get(i));
    }
    if (!(requests instanceof Encoded ahead)) {
      return rest;
    }
    Requests some = ahead.encoded.without(places, rest.size());
    rest.forEach(request -> some.note(Access.unsigned(request)));
    return new Encoded(rest, some);
  }

  private Requests without(BitSet places, int left) {
    ByteWriter out = new ByteWriter(encoded.length);
    int[] restEnds = new int[left];
    for (int i = places.nextClearBit(0), kept = 0; i < count; i = places.nextClearBit(i + 1)) {
      int from = i == 0 ? 0 : ends[i - 1];
      restEnds[kept++] = out.writeRaw(encoded, from, ends[i] - from).size();
    }
    return new Requests(out.toArray(), restEnds);
  }

  public static Requests of(List<? extends Command.Request> requests) {
    if (requests instanceof Encoded ahead) {
      return ahead.encoded;
    }
    ByteWriter out = new ByteWriter();
    requests.forEach(request -> CommandCodec.write(request, out));
    return new Requests(requests.size(), out.toArray());
  }

  public int count() {
    return count;
  }

  public int bytes() {
    return encoded.length;
  }

  public void write(ByteWriter out) {
    out.writeInt(count).writeBytes(encoded);
  }

  public static Requests read(ByteReader in) {
    return new Requests(in.readCount(), in.readBytes());
  }

  private static final class Encoded extends AbstractList<Command.Request> implements RandomAccess {
    final Requests encoded;
    private final List<Command.Request> requests;

    Encoded(List<Command.Request> requests, Requests encoded) {
      this.requests = requests;
      this.encoded = encoded;
    }

    @Override
    public Command.Request get(int index) {
      return requests.get(index);
    }

    @Override
    public int size() {
      return requests.size();
    }
  }
}
