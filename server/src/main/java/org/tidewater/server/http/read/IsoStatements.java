package org.tidewater.server.http.read;

import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.HttpHeaderValues;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.Statement;
import org.tidewater.api.json.Wire;
import org.tidewater.files.iso.Market;
import org.tidewater.files.iso.Semt018;
import org.tidewater.files.iso.StatementPage.Shares;
import org.tidewater.files.iso.Writer;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.posting.StatementReader;
import org.tidewater.ledger.view.OpenInstructions;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Tree;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.side.SideJob;
import org.tidewater.server.statement.StatementIso;
import org.tidewater.server.statement.StatementViews;
import org.tidewater.server.translate.InstructionViews;
import org.tidewater.server.translate.PublishedMarket;

/** The statements of transactions in ISO 20022: those that were booked, and those still open. */
public final class IsoStatements {
  /** Of the instructions that are looked up in one turn of the loop. */
  private static final int WEIGHT_A_TURN = 100;

  private record Key(String client, String reference, String hash) {
    static @Nullable Key of(Statement.Movement movement) {
      return movement.client() == null || movement.reference() == null || movement.hash() == null
          ? null
          : new Key(movement.client(), movement.reference(), movement.hash());
    }
  }

  private final Caller caller;
  private final SideJob job;
  private final Market market;

  IsoStatements(Caller caller, Reply reply) {
    this.caller = caller;
    this.job = new SideJob(caller, reply);
    this.market = new PublishedMarket(caller.rulebook());
  }

  /** Runs off the loop. */
  void writeBooked(
      Statement.Format format,
      Statement.Heading heading,
      Supplier<StatementReader> reader,
      Instant now,
      OutputStream bytes) {
    StatementViews views = new StatementViews(caller.subtree());
    Writer.many(
        bytes,
        out -> {
          try {
            StatementIso.Causes causes =
                (movements, enough) ->
                    explain(movements, enough, format == Statement.Format.CAMT054);
            StatementIso pages = new StatementIso(out, format, market, now, causes, reader);
            views.write(heading, reader.get(), pages);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  /** Each block is dropped as soon as its shares on this page are known. */
  private List<Shares> explain(List<Statement.Movement> movements, int enough, boolean isOfCash) {
    Map<Key, List<Integer>> places = new LinkedHashMap<>();
    for (int place = 0; place < movements.size(); place++) {
      Key key = Key.of(movements.get(place));
      if (key != null) {
        places.computeIfAbsent(key, _ -> new ArrayList<>()).add(place);
      }
    }
    List<Key> keys = List.copyOf(places.keySet());
    List<Shares> shares = new ArrayList<>(Collections.nCopies(movements.size(), Shares.NONE));
    for (int done = 0, weight = 0; done < keys.size(); ) {
      List<Key> left = keys.subList(done, keys.size());
      for (Optional<Instruction> found : job.readAsItStands(books -> lookUpSome(left, books))) {
        Key key = keys.get(done++);
        List<Integer> own = requireNonNull(places.get(key));
        if (weight >= enough) {
          return shares.subList(0, own.getFirst());
        }
        // A reference may have been used again since.
        if (found.isPresent()
            && hashesOf(found.get()).map(String::valueOf).anyMatch(key.hash()::equals)) {
          InstructionState cause =
              InstructionViews.state(new ClientId(key.client()), found.get(), 0);
          Function<Statement.Movement, Shares> sharing = Shares.of(cause, isOfCash, market);
          for (int place : own) {
            shares.set(place, sharing.apply(movements.get(place)));
            weight += shares.get(place).size();
          }
        }
      }
    }
    return shares;
  }

  private static Stream<HashLock> hashesOf(Instruction one) {
    Match.Parts parts = one.parts();
    return parts == null
        ? Stream.ofNullable(one.hash())
        : parts.settled().stream().map(Match.Part::hash);
  }

  private static List<Optional<Instruction>> lookUpSome(List<Key> keys, LedgerReader books) {
    List<Optional<Instruction>> found = new ArrayList<>();
    for (int weight = 0; weight < WEIGHT_A_TURN && found.size() < keys.size(); ) {
      Key key = keys.get(found.size());
      Instruction one = books.lookUp(new ClientId(key.client()), new Reference(key.reference()));
      found.add(Optional.ofNullable(one));
      weight += one == null ? 1 : one.order().weight();
    }
    return found;
  }

  /** One semt.018, from one snapshot. */
  public static void pending(Request request, Reply reply) {
    Caller caller = request.caller();
    AccountPath account = caller.confine("account", request.parameter("account", AccountPath::new));
    var query =
        new OpenInstructions.Query(
            caller.subtree(),
            Set.of(OpenInstructions.Stage.values()),
            account,
            null,
            null,
            null,
            null,
            Wire.DEFAULT_PAGE_SIZE,
            null);
    Consistency consistency = request.consistency();
    Lister lister = new Lister(caller);
    ReadEndpoints.fresh(
        caller,
        consistency == Consistency.FRESH ? EnumSet.allOf(Tree.class) : Set.of(),
        books ->
            lister.<Supplier<WholeListing>>begin(() -> {
              Supplier<WholeListing> listing =
                  new IsoStatements(caller, reply).freezeOpen(books, query, account, consistency);
              return () -> Optional.of(listing);
            }),
        reply,
        scan -> lister.finish(scan, reply, listing -> WholeListing.send(request, reply, listing)));
  }

  private Supplier<WholeListing> freezeOpen(
      LedgerReader books,
      OpenInstructions.Query query,
      @Nullable AccountPath account,
      Consistency consistency) {
    long nowMillis = caller.replica().agreedMillis();
    Supplier<OpenInstructions> frozen = books.allOpenInstructions(query, nowMillis);
    Supplier<Map<ClientId, List<Instruction>>> waiting = books.waitingParts();
    String ledger = caller.replica().name().value();
    BiFunction<ClientId, Instruction, InstructionState> view =
        (client, one) -> InstructionViews.state(client, one, nowMillis, consistency, false);
    return () -> {
      var open = frozen.get().rows();
      Map<ClientId, List<Instruction>> parts = waiting.get();
      Stream<InstructionState> states =
          Stream.concat(
              open.stream().map(row -> view.apply(row.client(), row.instruction())),
              parts.entrySet().stream()
                  .flatMap(own ->
                      own.getValue().stream()
                          .filter(part -> caller.subtree().covers(part.order()))
                          .map(part -> view.apply(own.getKey(), part))));
      return new WholeListing(
          open.stream()
                  .limit(Wire.MAX_PAGE_SIZE + 1)
                  .mapToLong(row -> 10L * row.instruction().order().weight())
                  .sum()
              + parts.values().stream().mapToLong(List::size).sum(),
          HttpHeaderValues.APPLICATION_XML.toString(),
          "pending.xml",
          bytes ->
              Writer.one(
                  bytes,
                  out ->
                      new Semt018(out, ledger, Instant.ofEpochMilli(nowMillis), market)
                          .write(account == null ? null : account.value(), states)));
    };
  }
}
