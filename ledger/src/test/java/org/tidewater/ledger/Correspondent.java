package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.pair.Counterparties;
import org.tidewater.ledger.pair.Counterparty;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/** Takes the place of a ledger's matching, and of its twin's, and sends plain numbers. */
final class Correspondent {
  static final int NONSENSE = -1;

  /** Such as "beta 7" and "beta restarted". */
  final List<String> heard = new ArrayList<>();

  final String name;
  private final TestNetwork net;

  Correspondent(TestNetwork net, String name) {
    this.net = net;
    this.name = name;
    net.ledgers.get(name).counterparties().listen(new Ear(heard));
    restoreTwin();
  }

  void restoreTwin() {
    net.restoreTwin(name);
    net.withTwin(name).getLast().counterparties().listen(new Ear(new ArrayList<>()));
  }

  Counterparty counterparty(String other) {
    return net.ledgers.get(name).counterparties().find(new PartyName(other));
  }

  boolean send(String to, int number) {
    net.apply(name, new Command.Tick());
    byte[] body = new ByteWriter().writeInt(number).toArray();
    return net.withTwin(name).stream()
        .allMatch(copy -> copy.counterparties().find(new PartyName(to)).send(body));
  }

  void sendRange(String to, int from, int until) {
    IntStream.range(from, until).forEach(number -> assertThat(send(to, number)).isTrue());
  }

  List<String> heardFrom(String other) {
    return heard.stream().filter(line -> line.startsWith(other)).toList();
  }

  static List<String> range(String sender, int from, int until) {
    return IntStream.range(from, until).mapToObj(number -> sender + " " + number).toList();
  }

  private record Ear(List<String> heard) implements Counterparties.Listener {
    @Override
    public void received(Counterparty from, ByteReader body) {
      int number = body.readInt();
      if (number == NONSENSE) {
        throw new MalformedException("nonsense");
      }
      heard.add(from.name() + " " + number);
    }

    @Override
    public void hasRoom(Counterparty to) {
      heard.add(to.name() + " has room");
    }

    @Override
    public void restarted(Counterparty with) {
      heard.add(with.name() + " restarted");
    }

    @Override
    public void revoked(Counterparty whose) {
      heard.add(whose.name() + " revoked");
    }
  }
}
