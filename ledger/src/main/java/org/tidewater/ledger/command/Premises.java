package org.tidewater.ledger.command;

import java.util.List;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What a replica has read to judge a client's requests.
 *
 * @param references whose instructions' terms it has checked, or which it has found free
 * @param digests as in {@link Command.TurnedAway}, {@link Command.UseUp} and {@link Command.Stamp}
 * @param withGrounds whether a {@link Command.TurnedAway} may follow, which must not fail alone.
 *     Otherwise a change of rules or cards sends no request back to be judged again
 */
public record Premises(
    ClientId client, List<Reference> references, List<String> digests, boolean withGrounds) {
  void write(ByteWriter out) {
    client.write(out);
    out.writeList(references, Reference::write)
        .writeList(digests, (one, _) -> out.writeString(one))
        .writeBoolean(withGrounds);
  }

  static Premises read(ByteReader in) {
    return new Premises(
        ClientId.read(in),
        in.readList(Reference::read),
        in.readList(ByteReader::readString),
        in.readBoolean());
  }
}
