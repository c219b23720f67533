package org.tidewater.ledger.migration;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.MalformedException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The parts of old books that are now JSON. Constants were stored by their places in these lists.
 */
final class OldSettings {
  private static final JsonMapper JSON = JsonMapper.shared();
  private static final List<String> TREES = List.of("SECURITIES", "CASH");
  private static final List<String> RIGHTS = List.of("MONITOR", "READER", "TRADER", "OPERATOR");
  private static final List<String> ROLES =
      List.of("DEPOSITORY", "CENTRAL_BANK", "CUSTODIAN", "BANK", "INSTITUTION");
  private static final List<String> STAGES =
      List.of("SERVING", "FROM_BACKUP", "CONFIRMING", "BEHIND");
  private static final List<String> LIMITS =
      List.of(
          "ACCOUNTS",
          "OPEN_INSTRUCTIONS",
          "KEPT_INSTRUCTIONS",
          "EXPECTS_PER_CHILD",
          "LOCKS_PER_CHILD",
          "UNACKNOWLEDGED",
          "MEMORY_MIB");
  private static final List<String> ALARMS =
      List.of(
          "OMNIBUS_MISMATCH",
          "LEGS_DIFFER",
          "NEIGHBOUR_MISBEHAVED",
          "UNCONFIRMED",
          "BEHIND_NEIGHBOURS",
          "CHILD_AHEAD",
          "RESTORED",
          "PARENT_UNHEARD");

  private final UntaggedBooks books;
  private final ByteReader in;

  OldSettings(UntaggedBooks books) {
    this.books = books;
    this.in = books.in;
  }

  /** Returns the log's clock. */
  long context() {
    long nowMillis = in.readLong();
    ObjectNode context = JSON.createObjectNode().put("nowMillis", nowMillis);
    ObjectNode closures = JSON.createObjectNode();
    closure(closures.putObject("drain"));
    each(() -> closure(closures.withObjectProperty("suspensions").putObject(in.readString())));
    put("closures", closures);
    if (books.version >= 2) {
      each(() -> context.withObjectProperty("raisedLimits").put(constant(LIMITS), in.readInt()));
    }
    context.putObject("alarmRevision").put("number", in.readLong());
    each(() -> context.withObjectProperty("alarms").put(constant(ALARMS), in.readLong()));
    books.sectionSince(2, "recent-credits", old -> old.list(() -> credits(old)));
    put("context", context.put("upgradedMillis", books.version < 3 ? nowMillis : in.readLong()));
    // Its shortages of memory lasted for seconds.
    var _ = in.readRaw(books.version < 3 ? 0 : 3 * Long.BYTES);
    return nowMillis;
  }

  private static void credits(Transcript old) {
    int words = old.bytes(Long.BYTES).in().peekByte(0);
    old.bytes(1 + words * Long.BYTES);
  }

  private void closure(ObjectNode closure) {
    closure.put("closed", in.readBoolean()).putObject("revision").put("number", in.readLong());
  }

  void recovery() {
    ObjectNode recovery = JSON.createObjectNode().put("stage", constant(STAGES));
    list(
        recovery.putArray("compared"),
        link -> {
          name(link.putObject("neighbour"));
          link.put("lostSent", in.readLong()).put("lostReceived", in.readLong());
        });
    each(() -> {
      long sent = in.readLong();
      recovery.withObjectProperty("unheard").put(in.readString(), sent);
    });
    if (books.version >= 2) {
      list(recovery.putArray("excused"), this::name);
    }
    if (books.version >= 3) {
      list(recovery.putArray("unwitnessed"), this::name);
      list(recovery.putArray("disputed"), this::name);
      list(recovery.putArray("forgotten"), this::newcomer);
    }
    put("recovery", recovery);
  }

  /** Returns a tree's name once for each child that has joined in it. */
  List<String> roster() {
    ObjectNode roster = JSON.createObjectNode();
    list(roster.putArray("joined"), this::newcomer);
    put("roster", roster);
    List<String> trees = new ArrayList<>();
    roster.get("joined").forEach(child -> trees.addAll(child.get("depths").propertyNames()));
    return trees;
  }

  private void newcomer(ObjectNode child) {
    name(child.putObject("name"));
    ObjectNode depths = child.put("role", constant(ROLES)).putObject("depths");
    each(() -> depths.put(constant(TREES), in.readInt()));
    child
        .putObject("ladder")
        .put("hopMillis", in.readLong())
        .put("failoverMillis", in.readLong())
        .put("skewMillis", in.readLong())
        .put("shortestAttemptMillis", in.readLong())
        .put("longestAttemptMillis", in.readLong());
    in.readList(ByteReader::readString).forEach(child.putArray("hosts")::add);
    child.put("contact", in.readString());
  }

  void credentials() {
    ObjectNode credentials = JSON.createObjectNode();
    each(() -> subtree(credentials.withObjectProperty("subtrees").putObject(in.readString())));
    Map<String, ObjectNode> revokedByRestore = new TreeMap<>();
    Set<String> trading = new TreeSet<>();
    list(
        credentials.putArray("issued"),
        issued -> {
          issued.put("issuedMillis", in.readLong());
          long revokedMillis = in.readLong();
          ObjectNode grant = grant(issued.put("revokedMillis", revokedMillis).putObject("grant"));
          String client = grant.get("client").get("value").asString();
          boolean trades = List.of("TRADER", "OPERATOR").contains(grant.get("rights").asString());
          // Version 2 said of each credential whether a restore had revoked it.
          if (books.version == 2 && in.readBoolean() && trades) {
            revokedByRestore.putIfAbsent(client, grant);
          }
          if (trades && revokedMillis == 0) {
            trading.add(client);
          }
        });
    books.sectionSince(2, "spent-tokens", old -> old.list(Long.BYTES));
    if (books.version < 3) {
      revokedByRestore.keySet().removeAll(trading);
      credentials.putArray("unreplaced").addAll(revokedByRestore.values());
    } else {
      list(credentials.putArray("unreplaced"), this::grant);
      credentials.put("restoredMillis", in.readLong()).put("resuming", in.readBoolean());
    }
    put("credentials", credentials);
  }

  private ObjectNode grant(ObjectNode grant) {
    name(grant.putObject("name"));
    name(grant.putObject("client"));
    subtree(grant.put("rights", constant(RIGHTS)).putObject("subtree"));
    return grant.put("tokenSha256", in.readString());
  }

  private void subtree(ObjectNode subtree) {
    if (in.readBoolean()) {
      name(subtree.putObject("top"));
    }
  }

  private void name(ObjectNode name) {
    name.put("value", in.readString());
  }

  private String constant(List<String> names) {
    int place = in.readByte();
    if (place >= names.size()) {
      throw new MalformedException("no such constant: " + place);
    }
    return names.get(place);
  }

  private void list(ArrayNode items, Consumer<ObjectNode> item) {
    each(() -> item.accept(items.addObject()));
  }

  private void each(Runnable item) {
    for (int left = in.readCount(); left > 0; left--) {
      item.run();
    }
  }

  private void put(String tag, ObjectNode section) {
    byte[] json = JSON.writeValueAsBytes(section);
    books.sections.put(tag, out -> out.writeRaw(json, 0, json.length));
  }
}
