package org.tidewater.ledger.oversight;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.ApprovalRule;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommandCodec;
import org.tidewater.ledger.command.CorporateAction;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/** A ledger's rule for approvals, and the proposals that it has brought about. */
public final class Proposals {
  public static final int LIMIT = 50_000;

  /** So that traders cannot stop operators from changing the rule. */
  private static final int KEPT_FOR_OPERATORS = 5_000;

  private static final int BYTES_EACH = 1_024;
  private static final int SWEPT_AT_ONCE = 4;

  private final NavigableMap<String, Proposal> byDigest = new TreeMap<>();
  private final NavigableSet<Proposal> byLapse =
      new TreeSet<>(Comparator.comparingLong(Proposal::lapsesMillis).thenComparing(Proposal::id));
  private final NavigableMap<Command.Cancel, Proposal> byInstruction =
      new TreeMap<>(
          Comparator.comparing(Command.Cancel::client).thenComparing(Command.Cancel::reference));
  private final Map<Command.Cancel, Proposal> moves = new TreeMap<>(byInstruction.comparator());
  private final NavigableMap<String, Proposal> waitingByCursor = new TreeMap<>();
  private final NavigableMap<Proposal.Place, Proposal> waitingByPlace = new TreeMap<>();
  private final Map<String, Proposal> waitingByRequest = new TreeMap<>();
  private final NavigableSet<Proposal> approved = new TreeSet<>(byLapse.comparator());

  /**
   * By a proposal's digest, the last item behind it that did not wait. The next batch may name
   * that.
   */
  private final Map<String, Command.Cancel> followers = new TreeMap<>();

  private final Map<Command.Cancel, String> followed = new TreeMap<>(byInstruction.comparator());
  private ApprovalRule rule = ApprovalRule.OFF;
  private Revision revision = Revision.FIRST;

  private final Predicate<Command.Cancel> isOpen;

  Proposals(Predicate<Command.Cancel> isOpen) {
    this.isOpen = isOpen;
  }

  /** One that stops an instruction lasts as long as that does, which a calendar can prolong. */
  boolean hasLapsed(Proposal one, long nowMillis) {
    return one.lapsesMillis() <= nowMillis
        && !(one.state() != Proposal.State.APPROVED
            && one.request() instanceof Command.Cancel instruction
            && isOpen.test(instruction));
  }

  public ApprovalRule rule() {
    return rule;
  }

  public Revision revision() {
    return revision;
  }

  Result change(Approving.SetRule change) {
    return revision.guard(
        change.revision(),
        rule.equals(change.rule()),
        Field.RULE_REVISION,
        () -> {
          rule = change.rule();
          revision = revision.next();
        });
  }

  /** Those that are waiting, from the one after this {@link Proposal#cursor}. */
  public Stream<Proposal> waiting(String after, long nowMillis) {
    return waitingByCursor.tailMap(after, false).values().stream()
        .filter(one -> !hasLapsed(one, nowMillis));
  }

  /** The nearest that waits ahead of this place. If that has lapsed, so have all before it. */
  @Nullable Proposal ahead(Proposal.Place place, long nowMillis) {
    return unlapsed(ahead(place), nowMillis);
  }

  private @Nullable Proposal ahead(Proposal.Place place) {
    Map.Entry<Proposal.Place, Proposal> before = waitingByPlace.lowerEntry(place);
    return before != null && before.getKey().queue().equals(place.queue())
        ? before.getValue()
        : null;
  }

  void follow(String id, Command.@Nullable Cancel item) {
    Command.Cancel before = item == null ? followers.remove(id) : followers.put(id, item);
    if (before != null) {
      followed.remove(before);
    }
    String other = item == null ? null : followed.put(item, id);
    if (other != null) {
      followers.remove(other);
    }
  }

  @Nullable Proposal followedBy(ClientId client, Reference reference) {
    String id = followed.get(new Command.Cancel(client, reference));
    return id == null ? null : byDigest.get(id);
  }

  Proposal.Place endOf(String queue) {
    Proposal last = ahead(new Proposal.Place(queue, Integer.MAX_VALUE));
    return new Proposal.Place(queue, last == null ? 1 : last.place().number() + 1);
  }

  /** The one for this very request, or the move that has its reference. It may have lapsed. */
  @Nullable Proposal concerning(Command.Request request) {
    return switch (request) {
      case Command.Instruct sent -> move(sent.client(), sent.reference());
      case Command.Invalid item -> move(item.client(), item.reference());
      case Access.Issue _ -> byDigest.get(Proposal.idOf(request));
      case Carding.Add _, Approving.SetRule _, CorporateAction _ ->
          waitingByRequest.get(Proposal.idOf(request));
      default -> null;
    };
  }

  /** The move, issue or redemption under this reference, in any state. It may have lapsed. */
  @Nullable Proposal move(ClientId client, Reference reference) {
    return moves.isEmpty() ? null : moves.get(new Command.Cancel(client, reference));
  }

  String newIdFor(Command.Request request, long nowMillis) {
    String id = Proposal.idOf(request);
    if (Proposal.canBeAskedAgain(request)) {
      do {
        id = Proposal.digestOf(new ByteWriter().writeString(id).writeLong(nowMillis));
      } while (byDigest.containsKey(id));
    }
    return id;
  }

  @Nullable Proposal find(String id, long nowMillis) {
    return unlapsed(byDigest.get(Proposal.digestIn(id)), nowMillis);
  }

  /** The one that keeps this instruction on hold, if any does. */
  public @Nullable Proposal stopping(ClientId client, Reference reference, long nowMillis) {
    return byInstruction.isEmpty()
        ? null
        : unlapsed(byInstruction.get(new Command.Cancel(client, reference)), nowMillis);
  }

  public boolean stopAny() {
    return !byInstruction.isEmpty();
  }

  public void dropWaiting(Predicate<Command.Cancel> hasEnded) {
    byInstruction.entrySet().stream()
        .filter(
            one -> one.getValue().state() == Proposal.State.WAITING && hasEnded.test(one.getKey()))
        .map(Map.Entry::getValue)
        .toList()
        .forEach(this::remove);
  }

  /** Whether a move, an issue or a redemption is waiting under this reference. */
  public boolean hasMove(ClientId client, Reference reference, long nowMillis) {
    Proposal found = unlapsed(move(client, reference), nowMillis);
    return found != null && found.state() == Proposal.State.WAITING;
  }

  private static Command.Cancel keyOf(Command.Instruct move) {
    return new Command.Cancel(move.client(), move.reference());
  }

  private @Nullable Proposal unlapsed(@Nullable Proposal found, long nowMillis) {
    return found == null || hasLapsed(found, nowMillis) ? null : found;
  }

  /** One that was approved gives up its place. */
  boolean makeRoom(boolean forInstruction) {
    int limit = LIMIT + (forInstruction ? 0 : KEPT_FOR_OPERATORS);
    if (byDigest.size() >= limit && !approved.isEmpty()) {
      remove(approved.first());
      return true;
    }
    return byDigest.size() < limit;
  }

  void put(Proposal proposal) {
    Command.Cancel follower = followers.get(proposal.digest());
    remove(byDigest.get(proposal.digest()));
    follow(proposal.digest(), follower);
    if (proposal.state() == Proposal.State.APPROVED) {
      approved.add(proposal);
    } else if (proposal.request() instanceof Command.Cancel instruction) {
      remove(byInstruction.get(instruction));
      byInstruction.put(instruction, proposal);
    } else if (proposal.request() instanceof Command.Instruct move
        && (proposal.state() == Proposal.State.WAITING || !moves.containsKey(keyOf(move)))) {
      // Books of 0.4.0 may have a rejected move and a waiting one under one reference.
      moves.put(keyOf(move), proposal);
    }
    if (proposal.state() == Proposal.State.WAITING) {
      waitingByCursor.put(proposal.cursor(), proposal);
      waitingByPlace.put(proposal.place(), proposal);
      if (Proposal.canBeAskedAgain(proposal.request())) {
        waitingByRequest.put(Proposal.idOf(proposal.request()), proposal);
      }
    }
    byDigest.put(proposal.digest(), proposal);
    byLapse.add(proposal);
  }

  void remove(@Nullable Proposal proposal) {
    if (proposal != null) {
      byDigest.remove(proposal.digest());
      follow(proposal.digest(), null);
      byLapse.remove(proposal);
      approved.remove(proposal);
      waitingByCursor.remove(proposal.cursor());
      waitingByPlace.remove(proposal.place(), proposal);
      if (proposal.request() instanceof Command.Cancel instruction) {
        byInstruction.remove(instruction, proposal);
      } else if (proposal.request() instanceof Command.Instruct move) {
        moves.remove(keyOf(move), proposal);
      } else {
        waitingByRequest.remove(Proposal.idOf(proposal.request()), proposal);
      }
    }
  }

  /**
   * For books that went back. Whatever waited by then may since have been rejected, or approved and
   * undone. Returns the moves, issues and redemptions among it.
   */
  public List<Command.Instruct> dropAll(long askedUntilMillis) {
    List<Proposal> dropped =
        waitingByCursor.values().stream()
            .filter(one -> one.madeMillis() <= askedUntilMillis)
            .toList();
    dropped.forEach(this::remove);
    return dropped.stream()
        .map(Proposal::request)
        .filter(Command.Instruct.class::isInstance)
        .map(Command.Instruct.class::cast)
        .toList();
  }

  /** {@code end} must remove what it is given. */
  void sweep(long nowMillis, Consumer<Proposal> end) {
    for (int swept = 0;
        swept < SWEPT_AT_ONCE && !byLapse.isEmpty() && byLapse.first().lapsesMillis() <= nowMillis;
        swept++) {
      end.accept(byLapse.first());
    }
  }

  public long heapBytes() {
    return (long) BYTES_EACH * byDigest.size();
  }

  public List<Section> sections() {
    return List.of(
        new Section("approvals", this::freeze, this::restore),
        new Section("approval-queues", this::freezePlaces, this::restorePlaces),
        new Section("approval-followers", this::freezeFollowers, this::restoreFollowers));
  }

  private Frozen freezeFollowers() {
    Map<String, Command.Cancel> all = new TreeMap<>(followers);
    return out ->
        out.writeList(
            all.entrySet(),
            (one, _) -> CommandCodec.write(one.getValue(), out.writeString(one.getKey())));
  }

  private void restoreFollowers(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      follow(in.readString(), (Command.Cancel) CommandCodec.read(in));
    }
  }

  private Frozen freezePlaces() {
    List<Proposal> all = List.copyOf(byDigest.values());
    return out ->
        out.writeList(
            all.stream().filter(one -> one.place().number() > 0).toList(),
            (one, _) ->
                out.writeString(one.digest())
                    .writeString(one.place().queue())
                    .writeInt(one.place().number()));
  }

  private void restorePlaces(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      Proposal queued = byDigest.get(in.readString());
      if (queued == null) {
        throw new MalformedException("a queue holds a move that is not proposed");
      }
      put(queued.with(queued.maker(), new Proposal.Place(in.readString(), in.readInt())));
    }
  }

  private Frozen freeze() {
    List<Proposal> all = List.copyOf(byDigest.values());
    return Frozen.inOrder(
        Frozen.copyOf(rule::write),
        Frozen.copyOf(revision::write),
        out -> out.writeList(all, Proposal::write));
  }

  private void restore(ByteReader in) {
    rule = ApprovalRule.read(in);
    revision = Revision.read(in);
    in.readList(Proposal::read).forEach(this::put);
  }
}
