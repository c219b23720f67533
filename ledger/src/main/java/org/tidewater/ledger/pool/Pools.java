package org.tidewater.ledger.pool;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.archive.StoredRefusal;
import org.tidewater.ledger.archive.Subject;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.OrderCodec;
import org.tidewater.ledger.command.PartList;
import org.tidewater.ledger.command.Pooling;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Remarks;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.oversight.Actions;
import org.tidewater.ledger.oversight.Clerk;
import org.tidewater.ledger.oversight.Oversight;
import org.tidewater.ledger.oversight.Sender;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Secret;

/**
 * Keeps each part of a pool until the last one opens their block, under the pool's id. The block is
 * then an instruction like any other, and each part's reference leads to it.
 */
public final class Pools {
  /** For the other parts of one that comes near its deadline, or after its date. */
  private static final long LEAST_WAIT_MILLIS = 3_600_000;

  private static final Result.Refused CONFLICT =
      new Result.Refused(Refusal.REFERENCE_CONFLICT, Field.REFERENCE);
  private static final Result.Refused TOO_LARGE =
      new Result.Refused(Refusal.TOO_LARGE, Field.AMOUNT);

  /** The books' own instructions. */
  public interface Instructions {
    @Nullable Instruction lookUp(ClientId client, Reference reference, Abridgement abridgement);
  }

  /** Gives a new order the times that it would start with. */
  public interface Timing {
    Order.Settle timed(Order.Settle order, long nowMillis);
  }

  private final Context context;
  private final Archive archive;
  private final Timing timing;
  private final Oversight oversight;
  private final Clerk clerk;
  private final Instructions instructions;
  private final PoolTable table = new PoolTable();

  /** Only during a run of copies within an entry, each of which would decode its whole block. */
  private final Map<String, Instruction> blocksOfCopies = new LinkedHashMap<>();

  public Pools(
      Context context,
      Archive archive,
      Timing timing,
      Oversight oversight,
      Clerk clerk,
      Instructions instructions) {
    this.context = context;
    this.archive = archive;
    this.timing = timing;
    this.oversight = oversight;
    this.clerk = clerk;
    this.instructions = instructions;
  }

  /** Passes on to {@link Oversight} whatever has nothing to do with a pool. */
  public Result serve(Command.Request request, Sender sender) {
    if (request instanceof Command.Instruct sent && isCopy(sent)) {
      return takeCopy(sent, sender);
    }
    forgetBlocks();
    Result own = null;
    if (request instanceof Command.Instruct sent) {
      own =
          Pooling.poolOf(sent.order()) != null || ifIdOfAPool(sent) != null
              ? take(sent, sender)
              : null;
    } else if (table.wasEverUsed() && request instanceof Control control) {
      own = control(control, sender);
    }
    return own != null ? own : oversight.serve(request, sender);
  }

  /** Must end each entry. */
  public void forgetBlocks() {
    blocksOfCopies.clear();
  }

  private boolean isCopy(Command.Instruct sent) {
    Remarks.Pool stated = Pooling.poolOf(sent.order());
    String note =
        stated == null ? null : archive.noteOn(Subject.part(sent.client(), sent.reference()));
    if (stated == null || note == null) {
      return false;
    } else if (!note.equals(claimedNoteOn(stated.id()))) {
      return note.equals(noteOn(sent));
    }
    Instruction block = lookUp(sent.client(), sent.reference(), Abridgement.BRIEF);
    return block == null || Pooling.isPartOf(block.order(), sent);
  }

  /** A claim tells which pool a part was of, but not all its terms. */
  private static String claimedNoteOn(Reference id) {
    return " " + id.value();
  }

  /** A copy of any part asks for its block again, as that was gathered. */
  private Result takeCopy(Command.Instruct part, Sender sender) {
    Reference id = requireNonNull(Pooling.poolOf(part.order())).id();
    blocksOfCopies.computeIfAbsent(
        WaitingPool.keyOf(part.client(), id),
        _ -> instructions.lookUp(part.client(), id, Abridgement.BRIEF));
    Result answer = answerCopy(part);
    if (answer instanceof Result.Accepted(var block, _)
        && block.reference().equals(id)
        && block.order().amendment() + block.order().reallocation() == 0) {
      oversight.adoptInstruction(part.client(), id, sender);
    }
    return answer;
  }

  /**
   * Parts that came in the lost span lead to their block again. So do any that were sent again
   * before the claim, and have been waiting since.
   */
  public void followClaim(Command.Claim claim, Result result) {
    Command.Instruct block = claim.request();
    WaitingPool waiting = table.find(block.client(), block.reference());
    boolean isGathered = Pooling.isGathered(block.order());
    if (!(result instanceof Result.Accepted) || (waiting == null && !isGathered)) {
      return;
    }
    archive.seed(block.entropy());
    if (waiting != null && !isLost()) {
      waiting.parts().stream()
          .filter(part -> isGathered && !Pooling.isPartOf(block.order(), part))
          .forEach(stranger -> endPart(waiting, stranger, Status.CANCELLED));
      close(waiting);
    }
    if (table.isEmpty()) {
      table.noteUse(context.loss().epoch());
    }
    for (PartList.Part part : Pooling.orderOf(block).remarks().parts().all()) {
      Reference reference = new Reference(part.reference());
      Subject subject = Subject.part(block.client(), reference);
      if (archive.noteOn(subject) == null
          && instructions.lookUp(block.client(), reference, Abridgement.BRIEF) == null) {
        archive.addNote(subject, claimedNoteOn(block.reference()));
        useUp(block.client(), reference);
      }
    }
  }

  private @Nullable Result ifIdOfAPool(Command.Instruct sent) {
    boolean isOfAPool = table.find(sent.client(), sent.reference()) != null;
    return isOfAPool && !Pooling.isGathered(sent.order()) ? CONFLICT : null;
  }

  /** What a request would be told, given what it would be if it were in no pool. */
  public Result rehearse(Command.Instruct sent, Result alone) {
    Remarks.Pool stated = Pooling.poolOf(sent.order());
    if (stated == null || ifIdOfAPool(sent) != null) {
      return requireNonNullElse(ifIdOfAPool(sent), alone);
    }
    String note = archive.noteOn(Subject.part(sent.client(), sent.reference()));
    if (note != null) {
      return isCopy(sent) ? answerCopy(sent) : CONFLICT;
    } else if (alone instanceof Result.Accepted) {
      return CONFLICT; // It came in no pool before, and stays in none.
    } else if (!(alone instanceof Result.Done) && !isOfTheWhole(alone)) {
      return alone;
    }
    WaitingPool pool = table.find(sent.client(), stated.id());
    if (pool != null) {
      return requireNonNullElse(pool.whyNot(Pooling.orderOf(sent)), Result.DONE);
    }
    return clerk.hasAnswered(sent.client(), stated.id()) || stated.id().readsAs(sent.reference())
        ? new Result.Refused(Refusal.POOL_CLOSED, Field.POOL)
        : Result.DONE;
  }

  /** Only the sums can agree with a ticket or an allegement. */
  private static boolean isOfTheWhole(Result alone) {
    return alone instanceof Result.Refused(var reason, var field, _, var repeated)
        && !repeated
        && (reason == Refusal.TICKET_MISMATCH || reason == Refusal.ALLEGEMENT_DIFFERS)
        && (field == Field.QUANTITY || field == Field.AMOUNT);
  }

  private Result answerCopy(Command.Instruct part) {
    Instruction known = clerk.lookUpBriefly(part.client(), part.reference());
    if (known == null) { // 0.6.0 dropped a block's list of parts as it changed its shares.
      Instruction block =
          block(
              part.client(), requireNonNull(Pooling.poolOf(part.order())).id(), Abridgement.BRIEF);
      known = block == null || Pooling.isGathered(block.order()) ? null : block;
    }
    return known == null
        ? new Result.Refused(Refusal.REFERENCE_USED_FOR_DATE, Field.REFERENCE)
        : new Result.Accepted(known, false);
  }

  /** For a part, or for another instruction under a waiting pool's id, which is refused. */
  private Result take(Command.Instruct part, Sender sender) {
    archive.seed(part.entropy());
    Result result = clerk.rehearse(part, context.nowMillis());
    if (result instanceof Result.Done) {
      result = add(part, sender);
    }
    if (result instanceof Result.Refused refused) {
      clerk.refuseForGood(part, refused);
    }
    return result;
  }

  private Result add(Command.Instruct part, Sender sender) {
    Remarks.Pool stated = requireNonNull(Pooling.poolOf(part.order()));
    WaitingPool pool = table.find(part.client(), stated.id());
    if (!table.isEmpty() && (isLost() || (pool != null && pool.endMillis <= context.nowMillis()))) {
      return new Result.Refused(Refusal.OVERLOADED, Field.NONE); // It has yet to be ended.
    } else if (pool == null) {
      pool =
          new WaitingPool(
              part.client(), stated.id(), context.nowMillis(), endOf(part, context.nowMillis()));
    }
    if (pool.size() + 1 == stated.size()) {
      return open(pool, part, sender);
    } else if (!context.memory().hasRoomForInstruction()) {
      return new Result.Refused(Refusal.MEMORY_FULL, Field.NONE);
    } else if (table.parts() >= context.limits().openInstructions()) {
      return new Result.Refused(Refusal.OVERLOADED, Field.NONE);
    }
    remember(part, sender);
    table.add(pool, PoolTable.kept(part));
    return new Result.Accepted(pool.view(part), true);
  }

  /** By the calendar as it is now. */
  private long endOf(Command.Instruct part, long begunMillis) {
    return Math.max(
        timing.timed(Pooling.orderOf(part), begunMillis).deadline().epochMillis(),
        begunMillis + LEAST_WAIT_MILLIS);
  }

  /** If the block is refused, so is its last part, and the others go on waiting. */
  private Result open(WaitingPool pool, Command.Instruct last, Sender sender) {
    List<Command.Instruct> parts = new ArrayList<>(pool.parts());
    parts.add(last);
    Command.Instruct block = gather(parts);
    Result result = block == null ? TOO_LARGE : oversight.serve(block, sender);
    if (!(result instanceof Result.Accepted(var opened, _))) {
      return result instanceof Result.Refused refused && refused.allocation().isPresent()
          ? new Result.Refused(refused.reason(), refused.field())
          : result;
    }
    remember(last, sender);
    close(pool);
    clerk.outrunEarlyControls(pool.client, pool.id);
    return new Result.Accepted(requireNonNull(narrowed(opened, last.reference())), true);
  }

  /** Null if their sums are too large. */
  private Command.@Nullable Instruct gather(List<Command.Instruct> parts) {
    try {
      return Pooling.gather(parts, context.rulebook().instruments()::resolve, context.hasher());
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  private void remember(Command.Instruct part, Sender sender) {
    table.noteUse(context.loss().epoch());
    archive.addNote(Subject.part(part.client(), part.reference()), noteOn(part));
    useUp(part.client(), part.reference());
    oversight.record(Actions.of(sender, part));
  }

  private static String noteOn(Command.Instruct part) {
    Remarks.Pool pool = requireNonNull(Pooling.poolOf(part.order()));
    return OrderCodec.contentOf(part.order()) + "/" + pool.size() + " " + pool.id().value();
  }

  private @Nullable Reference poolIdOf(ClientId client, Reference part) {
    String note = archive.noteOn(Subject.part(client, part));
    return note == null ? null : new Reference(note.substring(note.indexOf(' ') + 1));
  }

  /** For good, so that a part's reference can never lead to another instruction. */
  private void useUp(ClientId client, Reference reference) {
    Subject subject = Subject.reference(client, reference);
    StoredRefusal latest = archive.latestRefusal(subject);
    archive.add(
        subject,
        new StoredRefusal(
            latest == null ? 0 : latest.count() + 1,
            StoredRefusal.FOR_GOOD,
            new Result.Refused(Refusal.REFERENCE_CONTROLLED, Field.REFERENCE),
            0));
  }

  private void close(WaitingPool pool) {
    pool.parts().forEach(part -> table.remove(pool, part));
    useUp(pool.client, pool.id);
  }

  private @Nullable Result control(Control control, Sender sender) {
    ClientId client = control.client();
    Reference reference = control.reference();
    WaitingPool whole = table.find(client, reference);
    Reference id = whole != null ? whole.id : poolIdOf(client, reference);
    WaitingPool pool = id == null ? null : table.find(client, id);
    Command.Instruct part = pool == null ? null : pool.part(reference);
    if (pool == null || (whole == null && part == null)) {
      Instruction found = id == null ? null : clerk.lookUpBriefly(client, reference);
      return found == null || found.reference().equals(reference)
          ? null
          : new Result.Refused(Refusal.PART_OF_BLOCK, Field.REFERENCE);
    } else if (isLost()) {
      return new Result.Refused(Refusal.PREDATES_LOSS, Field.NONE);
    } else if (!(control instanceof Command.Cancel)) {
      if (part == null) {
        clerk.noteEarly(control);
      }
      return new Result.Refused(Refusal.POOL_INCOMPLETE, Field.NONE);
    }
    if (part == null) {
      endWhole(pool, Status.CANCELLED);
    } else {
      endPart(pool, part, Status.CANCELLED);
    }
    oversight.record(Actions.of(sender, control));
    return new Result.Accepted(
        requireNonNull(clerk.lookUpBriefly(client, part == null ? pool.id : reference)), false);
  }

  private void endWhole(WaitingPool pool, Status status) {
    record(pool, soFar(pool), status);
    close(pool);
  }

  /** All its parts as one, or if their sums are too large, one of them under the pool's id. */
  private Command.Instruct soFar(WaitingPool pool) {
    List<Command.Instruct> parts = pool.parts();
    Command.Instruct all = gather(parts);
    return all != null ? all : requireNonNull(gather(parts.subList(0, 1)));
  }

  private void endPart(WaitingPool pool, Command.Instruct part, Status status) {
    record(pool, part, status);
    table.remove(pool, part);
  }

  private void record(WaitingPool pool, Command.Instruct some, Status status) {
    HashLock unused = context.hasher().hash(new Secret(archive.added(), pool.begunMillis, 0, 0));
    archive.addUnstarted(pool.client, Pooling.orderOf(some), pool.ending(some, status, unused));
  }

  /** Ends one pool at most, which bounds a command's work. */
  public void runTimers() {
    if (nextTimerMillis() > context.nowMillis()) {
      return;
    }
    WaitingPool pool = table.firstToEnd();
    if (isLost()) {
      // Its block may have settled in the books that were lost, so its id gets no outcome.
      pool.parts().forEach(part -> endPart(pool, part, Status.LOST));
      close(pool);
      return;
    }
    long endMillis = endOf(pool.parts().getFirst(), pool.begunMillis);
    if (endMillis <= context.nowMillis()) {
      endWhole(pool, Status.EXPIRED);
    } else {
      table.postpone(pool, endMillis);
    }
  }

  public long nextTimerMillis() {
    if (table.isEmpty()) {
      return Agenda.NEVER;
    }
    return isLost() ? context.nowMillis() : table.firstToEnd().endMillis;
  }

  private boolean isLost() {
    return table.epoch() != context.loss().epoch();
  }

  /**
   * Also finds a waiting pool or part. A part of a block gives the block, listing only that part.
   */
  public @Nullable Instruction lookUp(ClientId client, Reference reference, Abridgement how) {
    Instruction own = instructions.lookUp(client, reference, how);
    if (!table.wasEverUsed() || (own != null && own.status() != Status.LOST)) {
      return own;
    }
    WaitingPool whole = table.find(client, reference);
    if (whole != null) {
      return whole.view(soFar(whole));
    }
    Reference id = poolIdOf(client, reference);
    WaitingPool pool = id == null ? null : table.find(client, id);
    Command.Instruct part = pool == null ? null : pool.part(reference);
    if (pool != null && part != null) {
      return pool.view(part);
    }
    Instruction block = id == null ? null : block(client, id, how);
    Instruction narrowed = block == null ? null : narrowed(block, reference);
    return narrowed != null ? narrowed : own;
  }

  private @Nullable Instruction block(ClientId client, Reference id, Abridgement how) {
    Instruction known = blocksOfCopies.get(WaitingPool.keyOf(client, id));
    return known != null && how.equals(Abridgement.BRIEF)
        ? known
        : instructions.lookUp(client, id, how);
  }

  /** Null if the block has no such part. */
  private static @Nullable Instruction narrowed(Instruction block, Reference part) {
    if (!(block.order() instanceof Order.Settle order)) {
      return null;
    }
    PartList only = order.remarks().parts().only(part);
    return only.equals(PartList.NONE)
        ? null
        : block.withOrder(order.remarked(order.remarks().described("", only)));
  }

  /** Every part that waits now, by client. Any thread may take the answer. */
  public Supplier<Map<ClientId, List<Instruction>>> waitingParts() {
    Map<WaitingPool, List<Command.Instruct>> frozen = new LinkedHashMap<>();
    table.all().forEach(pool -> frozen.put(pool, pool.parts()));
    return () -> {
      Map<ClientId, List<Instruction>> all = new LinkedHashMap<>();
      frozen.forEach((pool, parts) ->
          all.computeIfAbsent(pool.client, _ -> new ArrayList<>())
              .addAll(parts.stream().map(pool::view).toList()));
      return all;
    };
  }

  public long heapBytes() {
    return table.heapBytes();
  }

  public Section section() {
    return table.section();
  }
}
