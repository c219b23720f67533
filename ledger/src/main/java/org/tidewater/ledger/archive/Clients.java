package org.tidewater.ledger.archive;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Every client that has had an outcome or a refusal. Each is numbered in its turn. */
final class Clients {
  static final class Client {
    final ClientId id;
    final int number;
    final EventNumbers events = new EventNumbers();

    /** The page of its last event, and its first event there. Followers mostly ask for these. */
    long lastPage = -1;

    long firstOnLastPage;
    long lastRefusal;

    Client(ClientId id, int number) {
      this.id = id;
      this.number = number;
    }
  }

  private final Map<ClientId, Client> byId = new LinkedHashMap<>();

  /** Most ledgers have one busy client, and a trade asks for it six times. */
  private @Nullable Client last;

  Client called(ClientId id) {
    Client known = known(id);
    return known != null ? known : byId.computeIfAbsent(id, _ -> new Client(id, byId.size()));
  }

  @Nullable Client known(ClientId id) {
    if (last == null || !last.id.equals(id)) {
      last = byId.get(id);
    }
    return last;
  }

  /** By number. */
  List<Client> all() {
    return List.copyOf(byId.values());
  }

  void write(ByteWriter out) {
    out.writeInt(byId.size());
    for (Client client : byId.values()) {
      client.id.write(out);
      client.events.write(out);
      out.writeLong(client.lastPage).writeLong(client.firstOnLastPage);
    }
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      Client client = called(ClientId.read(in));
      client.events.restore(in);
      client.lastPage = in.readLong();
      client.firstOnLastPage = in.readLong();
    }
  }
}
