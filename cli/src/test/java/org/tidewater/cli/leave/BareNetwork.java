package org.tidewater.cli.leave;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.CorporateAction;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.OpenAccount;
import org.tidewater.api.json.Receipt;
import org.tidewater.api.text.Decimals;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Rules;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.StatementQuery;
import org.tidewater.ledger.posting.StatementReader;
import org.tidewater.ledger.rulebook.InstrumentList;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.ledger.view.OpenInstructions;
import org.tidewater.network.topology.LedgerConfigs;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageCodec;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.server.translate.Alarms;
import org.tidewater.server.translate.Conditions;
import org.tidewater.server.translate.InstructionViews;
import org.tidewater.server.translate.Orders;
import org.tidewater.server.translate.Refusals;

/**
 * Real ledgers with no replication, on one clock and seeded secrets, so that every byte on a link
 * can be compared. Each account or posting that a call handles takes a millisecond.
 */
final class BareNetwork {
  static final String MAIN = "main";
  private static final long HOP_MILLIS = 20;

  /** Each message that has crossed a link, and each question that a fresh read has put. */
  final List<String> outside = new ArrayList<>();

  long nowMillis = 1_800_000_000_000L;

  /** Runs before each read, and before and after each write. */
  Runnable atEachStep = () -> {};

  /** Every write that a {@link #books} has begun to send, whether or not it arrived. */
  final List<Runnable> copies = new ArrayList<>();

  /** Until then, nothing that the new ledger sends arrives. */
  long cutOffUntilMillis;

  private final Map<String, Ledger> ledgers = new LinkedHashMap<>();
  private final Random secrets = new Random(1);

  /**
   * What each ledger lists as its corporate actions. Each of its fresh reads then asks its parent.
   */
  final Map<String, List<CorporateAction>> actions = new LinkedHashMap<>();

  boolean depositoryAnswers = true;

  /** The limits that each ledger reports, where they are not its real ones. */
  final Map<String, Integer> limits = new LinkedHashMap<>();

  /** The ledger that refuses fresh balances and statements, as with a debit in suspense. */
  String inSuspense = "";

  BareNetwork() {
    this("");
  }

  /** The ledger of this name speaks what 0.5.0 does. */
  BareNetwork(String outdated) {
    Topology topology =
        new Topology(
            List.of(
                member("csd", LedgerKind.DEPOSITORY, null, null),
                member("reserve", LedgerKind.CENTRAL_BANK, null, null),
                member("old-custodian", LedgerKind.CUSTODIAN, "csd", null),
                member("new-custodian", LedgerKind.CUSTODIAN, "csd", null),
                member("old-bank", LedgerKind.BANK, null, "reserve"),
                member("new-bank", LedgerKind.BANK, null, "reserve"),
                member("old", LedgerKind.INSTITUTION, "old-custodian", "old-bank"),
                member("new", LedgerKind.INSTITUTION, "new-custodian", "new-bank")));
    for (LedgerName name : topology.names()) {
      LedgerConfig config = new LedgerConfigs(topology).of(name);
      Rules old = new Rules(0, new Dialect(1, Dialect.PRIVATE_LEVEL, 1, 1));
      ledgers.put(
          name.value(), new Ledger(name.value().equals(outdated) ? config.under(old) : config));
      apply(name.value(), new Command.SealKey(drawSecret()));
    }
  }

  private static Member member(
      String name, LedgerKind kind, @Nullable String custodian, @Nullable String bank) {
    return new Member(
        new LedgerName(name),
        kind,
        custodian == null ? null : new LedgerName(custodian),
        bank == null ? null : new LedgerName(bank));
  }

  Instant now() {
    return Instant.ofEpochMilli(nowMillis);
  }

  /** Issues it, and transfers it to the old ledger's {@link #MAIN}. */
  void fund(Asset asset, long units) {
    String reference = "funding-" + secrets.nextLong();
    Client root = books(asset.tree() == Tree.CASH ? "reserve" : "csd", "funder");
    Client old = books("old", "funder");
    root.open(List.of(MAIN));
    old.open(List.of(MAIN));
    var issue = new Order.Issue(new AccountPath(MAIN), new Leg(asset, new Amount(units)));
    apply(root.ledger(), root.command("issue-" + reference, issue));
    Instant deadline = now().plusSeconds(60);
    var receipt = InstructionRequest.receive(reference, deadline).leg(asset, units, MAIN).build();
    String ticket = old.instruct(List.of(receipt)).getFirst().orThrow().ticket();
    var payment = InstructionRequest.deliver(reference, deadline).leg(asset, units, MAIN);
    root.instruct(List.of(payment.ticket(ticket).build())).getFirst().orThrow();
    pass(1_000);
    assertThat(old.instructions(null, Consistency.FRESH)).isEmpty();
  }

  void suspend(String parent, String child, boolean isOn) {
    var request = new Command.Restrict(new LedgerName(child), isOn, Revision.ANY);
    assertThat(apply(parent, request)).isEqualTo(Result.DONE);
  }

  /** A message takes up to {@link #HOP_MILLIS} for each link. */
  void pass(long millis) {
    for (long endMillis = nowMillis + millis; nowMillis < endMillis; ) {
      nowMillis = Math.min(endMillis, (nowMillis / HOP_MILLIS + 1) * HOP_MILLIS);
      ledgers.forEach((name, ledger) -> {
        if (ledger.nextTimerMillis() <= nowMillis) {
          apply(name, new Command.Tick());
        }
        if (nowMillis % HOP_MILLIS == 0 && !(nowMillis < cutOffUntilMillis && name.equals("new"))) {
          ledger.links().all().forEach(link -> deliver(name, link));
        }
      });
    }
  }

  private void deliver(String from, Link link) {
    String to = link.neighbour().value();
    long position = ledger(to).links().get(new LedgerName(from)).received();
    List<Message> messages = link.after(position, 1_000);
    for (Message one : messages) {
      ByteWriter bytes = new ByteWriter();
      MessageCodec.write(one, bytes);
      if (!(one instanceof Message.Watermark)) {
        outside.add(
            "%d %s>%s %s %s"
                .formatted(
                    nowMillis,
                    from,
                    to,
                    one.getClass().getSimpleName(),
                    HexFormat.of().formatHex(bytes.toArray())));
      }
    }
    apply(to, new Command.Deliver(new LedgerName(from), position + 1, messages, link.received()));
  }

  private Ledger ledger(String name) {
    return requireNonNull(ledgers.get(name));
  }

  private Result apply(String ledger, Command command) {
    return ledger(ledger).apply(nowMillis, command);
  }

  private Secret drawSecret() {
    return new Secret(
        secrets.nextLong(), secrets.nextLong(), secrets.nextLong(), secrets.nextLong());
  }

  Client books(String ledger, String client) {
    return new Client(ledger, new ClientId(client));
  }

  /** One client's calls. */
  final class Client implements LedgerAccess {
    private final String name;
    private final ClientId client;

    Client(String name, ClientId client) {
      this.name = name;
      this.client = client;
    }

    @Override
    public String ledger() {
      return name;
    }

    @Override
    public String client() {
      return client.value();
    }

    /** A fresh read asks a parent if a settlement may be on its way, and so waits for that. */
    private Ledger fresh() {
      atEachStep.run();
      Ledger ledger = BareNetwork.this.ledger(name);
      for (Tree tree : Tree.values()) {
        boolean isOwed = tree == Tree.SECURITIES && actions.containsKey(name);
        if (isOwed
            || (ledger.config().branch(tree) != null && ledger.syncTarget(tree, null) != null)) {
          outside.add(nowMillis + " " + name + " asks in " + tree);
          pass(3 * HOP_MILLIS);
        }
      }
      return ledger;
    }

    private Ledger balances(Consistency consistency) {
      if (consistency == Consistency.AS_IT_STANDS) {
        return BareNetwork.this.ledger(name);
      } else if (name.equals(inSuspense)) {
        throw new CompletionException(new ApiException(ErrorCode.IN_SUSPENSE, null, "a debit"));
      }
      return fresh();
    }

    @Override
    public Holdings holdings(@Nullable String top, Consistency consistency) {
      Ledger ledger = balances(consistency);
      List<AccountPath> leaves =
          ledger.accounts(top == null ? null : new AccountPath(top), null, Integer.MAX_VALUE);
      List<Position> positions = new ArrayList<>();
      for (AccountPath leaf : leaves) {
        var page = (Balances.Page) ledger.balances(new BalanceQuery(leaf, null, null, 0, null, 1));
        page.totals().stream()
            .filter(one -> one.balance().units() != 0)
            .map(one ->
                new Position(
                    leaf.value(), one.asset().code(), amount(one.asset(), one.balance().units())))
            .forEach(positions::add);
      }
      pass(leaves.size());
      return new Holdings(leaves.stream().map(AccountPath::value).toList(), positions);
    }

    @Override
    public List<Posting> postings(String account, Consistency consistency) {
      var query = new StatementQuery(new AccountPath(account), null, 0, Long.MAX_VALUE);
      StatementReader reader = new StatementReader(balances(consistency).postings(), query);
      List<Posting> all = new ArrayList<>();
      for (JournalLine.Posting one; (one = reader.nextMovement()) != null; ) {
        Cause.Origin origin = one.cause().origin();
        String reference =
            origin != null && origin.client().equals(client) ? origin.reference().value() : "";
        all.add(new Posting(reference, one.asset().code(), amount(one.asset(), one.amount())));
      }
      pass(all.size());
      return all;
    }

    @Override
    public List<Open> instructions(@Nullable String account, Consistency consistency) {
      AccountPath path = account == null ? null : new AccountPath(account);
      var query =
          new OpenInstructions.Query(
              Subtree.WHOLE,
              Set.of(OpenInstructions.Stage.values()),
              path,
              null,
              null,
              null,
              null,
              Integer.MAX_VALUE);
      List<Open> all = new ArrayList<>();
      Ledger ledger = consistency == Consistency.FRESH ? fresh() : BareNetwork.this.ledger(name);
      for (var row : ledger.allOpenInstructions(query, nowMillis).get().rows()) {
        InstructionState state = InstructionViews.state(row.client(), row.instruction(), nowMillis);
        all.add(ApiAccess.summary(state));
      }
      pass(HOP_MILLIS);
      return all;
    }

    @Override
    public List<String> unapproved() {
      return List.of();
    }

    @Override
    public List<CorporateAction> corporateActions() {
      return actions.getOrDefault(name, List.of());
    }

    @Override
    public Optional<String> anyPending(Consistency consistency) {
      return Optional.empty();
    }

    @Override
    public boolean hearsActions() {
      return Conditions.hearsActions(BareNetwork.this.ledger(name));
    }

    @Override
    public boolean reachesDepository() {
      return depositoryAnswers;
    }

    @Override
    public Room room() {
      Ledger ledger = BareNetwork.this.ledger(name);
      Map<String, Integer> most = new LinkedHashMap<>();
      Map<String, Long> used = new LinkedHashMap<>();
      Alarms.useOfLimits(ledger, ledger.health(nowMillis))
          .forEach((limit, use) -> {
            most.put(Json.name(limit), ledger.limits().of(limit));
            used.put(Json.name(limit), use);
          });
      most.putAll(limits);
      return new Room(name, most, used);
    }

    @Override
    public List<ItemResult<OpenAccount>> open(List<String> accounts) {
      return accounts.stream()
          .map(one ->
              send(new Command.Open(new AccountPath(one))) instanceof Result.Refused refused
                  ? ItemResult.<OpenAccount>failed(Refusals.of(refused))
                  : ItemResult.of(new OpenAccount(one)))
          .toList();
    }

    @Override
    public List<ItemResult<Receipt>> move(List<MoveRequest> moves) {
      return sendAll(
          moves.stream()
              .map(one -> command(one.reference(), Orders.move(one, InstrumentList.NONE)))
              .toList());
    }

    @Override
    public List<ItemResult<Receipt>> instruct(List<InstructionRequest> instructions) {
      return sendAll(
          instructions.stream().map(one -> command(one.reference(), Orders.settle(one))).toList());
    }

    @Override
    public void cancel(String reference) {
      var _ = send(new Command.Cancel(client, new Reference(reference)));
    }

    /** A server too draws nothing for a move. */
    private Command command(String reference, Order order) {
      return order instanceof Order.Settle
          ? new Command.Instruct(
              client, new Reference(reference), order, drawSecret(), secrets.nextLong())
          : new Command.Instruct(client, new Reference(reference), order, null);
    }

    private List<ItemResult<Receipt>> sendAll(List<Command> commands) {
      commands.forEach(one -> copies.add(() -> apply(name, one)));
      return commands.stream()
          .map(this::send)
          .map(result ->
              result instanceof Result.Accepted accepted
                  ? ItemResult.of(InstructionViews.receipt(accepted, nowMillis))
                  : ItemResult.<Receipt>failed(Refusals.of((Result.Refused) result)))
          .toList();
    }

    private Result send(Command command) {
      atEachStep.run();
      Result result = apply(name, command);
      pass(1);
      atEachStep.run();
      return result;
    }
  }

  private static BigDecimal amount(Asset asset, long units) {
    return new BigDecimal(Decimals.format(asset, units));
  }
}
