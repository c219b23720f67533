package org.tidewater.ledger.oversight;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.ApprovalRule;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.protocol.wire.ByteReader;

/** A ledger's rule for approvals, and the proposals that it has brought about. */
public final class Proposals {
  public static final int LIMIT = 50_000;

  /** So that traders cannot stop operators from changing the rule. */
  private static final int KEPT_FOR_OPERATORS = 5_000;

  private static final int BYTES_EACH = 1_024;
  private static final int SWEPT_AT_ONCE = 4;

  private final NavigableMap<String, Proposal> byId = new TreeMap<>();
  private final NavigableSet<Proposal> byLapse =
      new TreeSet<>(Comparator.comparingLong(Proposal::lapsesMillis).thenComparing(Proposal::id));
  private final NavigableMap<Command.Cancel, Proposal> byInstruction =
      new TreeMap<>(
          Comparator.comparing(Command.Cancel::client).thenComparing(Command.Cancel::reference));
  private final Map<Command.Cancel, Proposal> waitingMoves =
      new TreeMap<>(byInstruction.comparator());
  private final NavigableSet<Proposal> approved = new TreeSet<>(byLapse.comparator());
  private ApprovalRule rule = ApprovalRule.OFF;
  private Revision revision = Revision.FIRST;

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

  /** Those that are waiting, in order of id, from the one after this. */
  public Stream<Proposal> waiting(String after, long nowMillis) {
    return byId.tailMap(after, false).values().stream()
        .filter(one -> one.state() == Proposal.State.WAITING && one.lapsesMillis() > nowMillis);
  }

  @Nullable Proposal find(String id, long nowMillis) {
    return unlapsed(byId.get(id), nowMillis);
  }

  /** The one that keeps this instruction on hold, if any does. */
  @Nullable Proposal stopping(ClientId client, Reference reference, long nowMillis) {
    return byInstruction.isEmpty()
        ? null
        : unlapsed(byInstruction.get(new Command.Cancel(client, reference)), nowMillis);
  }

  /** Whether a move, an issue or a redemption is waiting under this reference. */
  public boolean hasMove(ClientId client, Reference reference, long nowMillis) {
    return unlapsed(waitingMoves.get(new Command.Cancel(client, reference)), nowMillis) != null;
  }

  private static Command.Cancel keyOf(Command.Instruct move) {
    return new Command.Cancel(move.client(), move.reference());
  }

  private static @Nullable Proposal unlapsed(@Nullable Proposal found, long nowMillis) {
    return found == null || found.lapsesMillis() <= nowMillis ? null : found;
  }

  /** One that was approved gives up its place. */
  boolean makeRoom(boolean forInstruction) {
    int limit = LIMIT + (forInstruction ? 0 : KEPT_FOR_OPERATORS);
    if (byId.size() >= limit && !approved.isEmpty()) {
      remove(approved.first());
      return true;
    }
    return byId.size() < limit;
  }

  void put(Proposal proposal) {
    remove(byId.get(proposal.id()));
    if (proposal.state() == Proposal.State.APPROVED) {
      approved.add(proposal);
    } else if (proposal.request() instanceof Command.Cancel instruction) {
      remove(byInstruction.get(instruction));
      byInstruction.put(instruction, proposal);
    } else if (proposal.state() == Proposal.State.WAITING
        && proposal.request() instanceof Command.Instruct move) {
      remove(waitingMoves.get(keyOf(move)));
      waitingMoves.put(keyOf(move), proposal);
    }
    byId.put(proposal.id(), proposal);
    byLapse.add(proposal);
  }

  void remove(@Nullable Proposal proposal) {
    if (proposal != null) {
      byId.remove(proposal.id());
      byLapse.remove(proposal);
      approved.remove(proposal);
      if (proposal.request() instanceof Command.Cancel instruction) {
        byInstruction.remove(instruction, proposal);
      } else if (proposal.request() instanceof Command.Instruct move) {
        waitingMoves.remove(keyOf(move), proposal);
      }
    }
  }

  void sweep(long nowMillis) {
    for (int swept = 0;
        swept < SWEPT_AT_ONCE && !byLapse.isEmpty() && byLapse.first().lapsesMillis() <= nowMillis;
        swept++) {
      remove(byLapse.first());
    }
  }

  public long heapBytes() {
    return (long) BYTES_EACH * byId.size();
  }

  public List<Section> sections() {
    return List.of(new Section("approvals", this::freeze, this::restore));
  }

  private Frozen freeze() {
    List<Proposal> all = List.copyOf(byId.values());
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
