package org.tidewater.server.http.control;

import io.netty.buffer.ByteBuf;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.tidewater.api.json.Allegement;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.InstructionPage;
import org.tidewater.api.json.LockPage;
import org.tidewater.api.json.Matching;
import org.tidewater.api.json.PriorityChange;
import org.tidewater.api.json.Wire;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.view.Locks;
import org.tidewater.ledger.view.OpenInstructions;
import org.tidewater.ledger.view.OpenInstructions.Stage;
import org.tidewater.ledger.view.Scan;
import org.tidewater.protocol.value.Tree;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.read.BookRead;
import org.tidewater.server.http.read.Lister;
import org.tidewater.server.http.read.ReadEndpoints;
import org.tidewater.server.http.read.WholeListing;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.write.Write;
import org.tidewater.server.translate.Documents;
import org.tidewater.server.translate.Fields;
import org.tidewater.server.translate.Listings;
import org.tidewater.server.translate.MatchViews;

/** Controls and lists open instructions, and shows the locks that they hold. */
public final class DeskEndpoints {

  /** Each is compared with its neighbours among the unmatched, on the loop. */
  private static final int MOST_ALLEGEMENTS_A_PAGE = 200;

  private DeskEndpoints() {}

  public static void cancel(Request request, Reply reply) {
    Write.submit(
        request.caller(), new Command.Cancel(request.client(), request.reference()), reply);
  }

  public static void hold(Request request, boolean held, Reply reply) {
    Revision revision = request.revision(Field.HOLD_REVISION);
    Write.submit(
        request.caller(),
        new Control.Hold(request.client(), request.reference(), held, revision),
        reply);
  }

  public static void prioritise(Request request, ByteBuf body, Reply reply) {
    PriorityChange change = Documents.read(PriorityChange.class, body);
    Revision revision = request.revision(Field.PRIORITY_REVISION);
    Control command =
        Fields.required(
            "priority",
            change.priority(),
            priority ->
                new Control.Prioritise(request.client(), request.reference(), priority, revision));
    Write.submit(request.caller(), command, reply);
  }

  public static void watch(Request request, boolean isOn, Reply reply) {
    Revision seen = isOn ? Revision.ANY : request.revision(Field.CHANGES_REVISION);
    Caller caller = request.caller();
    long afterRefusal = request.number(Wire.AFTER_REFUSAL, 0, Long.MAX_VALUE, 0);
    Write.submit(caller, new Command.Watch(caller.client(), isOn, seen, afterRefusal), reply);
  }

  public static void list(Request request, Reply reply) {
    Caller caller = request.caller();
    AccountPath account = request.parameter("account", AccountPath::new);
    Matching matching =
        request.choice("matching", new Matching[] {Matching.UNMATCHED, Matching.MATCHED});
    OpenInstructions.Query query =
        new OpenInstructions.Query(
            caller.subtree(),
            request.choices("status", Stage.values()),
            account == null ? null : caller.confine("account", account),
            request.parameter("asset", caller::asset),
            request.choice("side", Side.values()),
            request.parameter("client", ClientId::new),
            request.parameter("cursor", Listings::instructionCursor),
            request.pageSize(),
            matching == null ? null : matching == Matching.MATCHED);
    boolean all = WholeListing.isAskedFor(request);
    Lister lister = new Lister(caller);
    Consistency consistency = request.consistency();
    ReadEndpoints.fresh(
        caller,
        consistency == Consistency.FRESH ? EnumSet.allOf(Tree.class) : Set.of(),
        ledger -> {
          long nowMillis = caller.replica().agreedMillis();
          Function<OpenInstructions, InstructionPage> view =
              found -> Listings.instructions(found, nowMillis, consistency);
          return lister.<Runnable>begin(() ->
              all
                  ? sendAll(request, reply, ledger.allOpenInstructions(query, nowMillis), view)
                  : ledger
                      .openInstructions(query, nowMillis)
                      .map(page ->
                          () ->
                              WholeListing.sendPage(
                                  request, reply, rowsOf(page), view.apply(page))));
        },
        reply,
        scan -> lister.finish(scan, reply, Runnable::run));
  }

  private static Scan<Runnable> sendAll(
      Request request,
      Reply reply,
      Supplier<OpenInstructions> snapshot,
      Function<OpenInstructions, InstructionPage> view) {
    Supplier<WholeListing> whole =
        () -> {
          OpenInstructions all = snapshot.get();
          return WholeListing.json(rowsOf(all), "instructions", view.apply(all));
        };
    return () -> Optional.of(() -> WholeListing.send(request, reply, whole));
  }

  /** Stops counting once they are more than a page. */
  private static long rowsOf(OpenInstructions listing) {
    return listing.rows().stream()
        .limit(Wire.MAX_PAGE_SIZE + 1)
        .mapToLong(row -> row.instruction().order().weight())
        .sum();
  }

  public static void allegements(Request request, Reply reply) {
    allegements(
        request,
        reply,
        page -> WholeListing.sendPage(request, reply, page.allegements().size(), page));
  }

  /** They belong to no account, so no desk's sub-tree covers them. */
  public static void allegements(Request request, Reply reply, Consumer<Allegement.Page> send) {
    request.caller().requireWholeLedger();
    Long id = request.parameter("id", MatchViews::allegementId);
    long after = id != null ? id - 1 : request.number("cursor", 0, Long.MAX_VALUE, 0);
    int limit = id != null ? 1 : Math.min(request.pageSize(), MOST_ALLEGEMENTS_A_PAGE);
    ReadEndpoints.fresh(
        request.caller(),
        ledger ->
            ledger.allegements(after, limit + 1).stream()
                .filter(one -> id == null || one.id() == id)
                .toList(),
        reply,
        found -> send.accept(MatchViews.page(found, limit)));
  }

  public static void locks(Request request, Reply reply) {
    BookRead read = new BookRead(request);
    boolean all = WholeListing.isAskedFor(request);
    Locks.Query query =
        new Locks.Query(
            request.caller().subtree(),
            new Subtree(read.account()),
            read.asset(),
            request.parameter("cursor", Listings::lockCursor),
            request.pageSize());
    Lister lister = new Lister(read.caller());
    read.run(
        ledger ->
            lister.<Supplier<Locks>>begin(() ->
                all
                    ? ledger.allLocks(query, read.trees())
                    : ledger.locks(query, read.trees()).map(page -> () -> page)),
        reply,
        scan ->
            lister.finish(
                scan,
                reply,
                found ->
                    WholeListing.send(
                        request,
                        reply,
                        () -> {
                          LockPage page = Listings.locks(found.get(), read.consistency());
                          return WholeListing.json(page.locks().size(), "locks", page);
                        })));
  }
}
