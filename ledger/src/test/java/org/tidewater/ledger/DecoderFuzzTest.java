package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommandCodec;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Revision;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/**
 * Real commands with bytes changed: each decodes and applies, or is malformed, and nothing else.
 */
class DecoderFuzzTest {
  @Property(tries = 30)
  void aDamagedCommandIsMalformedOrHarmless(@ForAll long seed) {
    Random random = new Random(seed);
    TestNetwork net = TestNetwork.standard();
    net.fund("alpha", SHARE, 100);
    net.fund("beta", EURO, 100);
    Order order = net.buy("beta", net.sell("alpha", 1, 1)).first.order();
    net.run();
    List<Message> messages = net.hops.stream().map(TestNetwork.Hop::message).toList();
    int malformed = 0;
    for (int i = 0; i < 2_000; i++) {
      LedgerName parent = new LedgerName(random.nextBoolean() ? "cust1" : "fund1");
      long next = net.ledgers.get("alpha").links().get(parent).received() + 1;
      Command command =
          switch (random.nextInt(4)) {
            case 0 ->
                new Command.Instruct(
                    TestNetwork.CLIENT, new Reference("f" + i), order, net.drawSecret());
            case 1 -> new Command.Open(TestNetwork.MAIN);
            case 2 -> new Command.ClearAlarms(Revision.ANY);
            default ->
                new Command.Deliver(
                    parent, next, List.of(messages.get(random.nextInt(messages.size()))), 0);
          };
      try {
        net.apply("alpha", CommandCodec.read(new ByteReader(damage(command, random))));
      } catch (MalformedException e) {
        malformed++;
      }
    }
    assertThat(malformed).isBetween(100, 1_900);
    net.restoreTwin("alpha");
  }

  /** A neighbour's packet is decoded before anything asks whether it may hold a request. */
  @Example
  void signaturesAroundSignaturesAreMalformedAtAnyDepth() {
    ByteWriter once = new ByteWriter();
    Command.Open open = new Command.Open(TestNetwork.MAIN);
    CommandCodec.write(open, once);
    int requestBytes = once.size();
    once.clear();
    CommandCodec.write(new Access.Signed(new CredentialName("desk"), 0, open), once);
    byte[] signed = once.toArray();
    ByteWriter nested = new ByteWriter();
    for (int depth = 0; depth < 100_000; depth++) {
      nested.writeRaw(signed, 0, signed.length - requestBytes);
    }
    nested.writeRaw(signed, 0, signed.length);

    assertThatThrownBy(() -> CommandCodec.read(new ByteReader(nested.toArray())))
        .isInstanceOf(MalformedException.class);
  }

  private static byte[] damage(Command command, Random random) {
    ByteWriter out = new ByteWriter();
    CommandCodec.write(command, out);
    byte[] bytes = out.toArray();
    for (int changes = random.nextInt(3); changes > 0; changes--) {
      bytes[random.nextInt(bytes.length)] =
          (byte) (random.nextBoolean() ? random.nextInt(4) : random.nextInt());
    }
    return random.nextInt(10) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes;
  }
}
