package org.tidewater.server.http.control;

import io.netty.buffer.ByteBuf;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Neighbours;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Introduction;
import org.tidewater.api.operator.JoinRequest;
import org.tidewater.api.operator.Peers;
import org.tidewater.api.operator.PublicFiles;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.config.Role;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.backup.SealedBackup;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.side.DownloadReply;
import org.tidewater.server.http.write.Write;
import org.tidewater.server.translate.Documents;
import org.tidewater.server.translate.Fields;
import org.tidewater.server.trust.Admissions;

/** Joining, and the operator's card. Only admitting a child needs a leader. */
public final class MembershipEndpoints {
  private final KnownOperators knownOperators;

  public MembershipEndpoints(KnownOperators knownOperators) {
    this.knownOperators = knownOperators;
  }

  public void introduce(Caller caller, Reply reply) {
    LedgerConfig config = caller.replica().inspect().config();
    Map<Tree, Integer> depths = new EnumMap<>(Tree.class);
    for (Tree tree : Tree.values()) {
      Branch branch = config.branch(tree);
      if (branch != null) {
        depths.put(tree, branch.depth());
      }
    }
    reply.ok(
        new Introduction(
            PublicFiles.VERSION,
            config.name().value(),
            Json.name(config.role()),
            depths,
            config.ladder(),
            knownOperators.contact(config.name()),
            knownOperators.card()));
  }

  public void admit(Caller caller, ByteBuf body, Reply reply) {
    JoinRequest request = read(JoinRequest.class, body);
    if (!request.parent().equals(caller.replica().name().value())) {
      throw new ApiException(
          ErrorCode.WRONG_PARENT, "parent", "this request was made out to another ledger");
    }
    var _ = Fields.required("ledger", request.ledger(), LedgerName::new);
    var _ = Fields.required("role", request.role(), Role::parse);
    Optional<String> clash = Fields.required("contact", request.contact(), knownOperators::clash);
    if (clash.isPresent()) {
      throw new ApiException(
          ErrorCode.NAME_TAKEN,
          "contact",
          "there is already " + clash.get() + " here; the newcomer needs another name");
    }
    Newcomer child = Fields.required("contact", request, Admissions::newcomer);
    requireFundsAreCounted(caller.replica());
    Write.submit(caller, new Command.Admit(child), reply);
  }

  /** Only a ledger with a keeper leaves the count of its funds with its referee. */
  private static void requireFundsAreCounted(Replica parent) {
    if (parent.inspect().config().role() == Role.INSTITUTION
        && parent.keeper().state() == KeeperStatus.State.NONE) {
      throw new ApiException(
          ErrorCode.WRONG_PARENT,
          "parent",
          "this institution has no keeper, so a restore could forget the fund; give it one with 'tidewater replace --keeper'");
    }
  }

  /** Replies with the card as it now stands here, which may be newer than the one that was sent. */
  public void publish(ByteBuf body, Reply reply) {
    Card card = read(Card.class, body);
    if (!card.operator().equals(knownOperators.card().operator())) {
      throw Fields.invalid("operator", "an operator publishes only its own card");
    }
    try {
      knownOperators.publish(card);
    } catch (IllegalArgumentException e) {
      throw Fields.invalid("editions", String.valueOf(e.getMessage()));
    }
    reply.ok(knownOperators.card());
  }

  /** Here because a backup holds the cards. */
  public void backUp(Request request, Reply reply) {
    Caller caller = request.caller();
    String since =
        Objects.requireNonNullElse(request.parameter("since", SealedBackup::checkToken), "");
    String fileName = caller.replica().name() + ".twb";
    caller
        .replica()
        .backUp(
            reply.onAnswer(backup ->
                new DownloadReply(caller, reply, DownloadReply.BINARY, fileName)
                    .send(knownOperators.seal(backup, since)::writeTo)));
  }

  public void peers(Caller caller, Reply reply) {
    reply.ok(knownOperators.peers(caller.replica().name()));
  }

  private static <T> T read(Class<T> type, ByteBuf body) {
    return type.cast(Documents.read(PublicFiles.readerFor(type), body));
  }

  public void neighbours(Caller caller, Reply reply) {
    caller.requireWholeLedger();
    LedgerReader ledger = caller.replica().inspect();
    knownOperators.dial(caller.replica().name());
    List<Peers.Host> hosts = knownOperators.peers(caller.replica().name()).hosts();
    reply.ok(
        new Neighbours(
            ledger.closures().isDraining(),
            ledger.links().all().stream()
                .map(link -> neighbour(ledger, link.neighbour(), hosts))
                .toList()));
  }

  private static Neighbours.Neighbour neighbour(
      LedgerReader ledger, LedgerName name, List<Peers.Host> hosts) {
    List<Peers.Host> its =
        hosts.stream().filter(host -> host.ledger().equals(name.value())).toList();
    return new Neighbours.Neighbour(
        name.value(),
        !ledger.config().trusts(name),
        ledger.closures().isSuspended(name),
        its.size(),
        (int) its.stream().filter(Peers.Host::connected).count());
  }
}
