package org.tidewater.ledger.command;

import java.util.List;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What a replica has read to judge a client's requests.
 *
 * @param references whose instructions' terms it has checked, or which it has found free
 * @param digests as in {@link Command.TurnedAway}, {@link Command.UseUp} and {@link Command.Stamp}
 */
public record Premises(ClientId client, List<Reference> references, List<String> digests) {
  void write(ByteWriter out) {
    client.write(out);
    out.writeList(references, Reference::write)
        .writeList(digests, (one, _) -> out.writeString(one));
  }

  static Premises read(ByteReader in) {
    return new Premises(
        ClientId.read(in), in.readList(Reference::read), in.readList(ByteReader::readString));
  }
}
