package org.tidewater.ledger.rebuild;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Closures;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** The neighbours that a rebuild has asked, and how each has answered. */
final class Witnesses {
  /** One of them. */
  final class Witness {
    final Link link;
    final boolean isChild;
    Testimony.Request request;

    /** Null until it has said all. */
    Testimony.@Nullable End end;

    /** It has said all, late, and what the parent did not bear out is being sought above. */
    Testimony.@Nullable End unsettledEnd;

    int assertions;

    Witness(Link link, boolean isChild, Testimony.Request request) {
      this.link = link;
      this.isChild = isChild;
      this.request = request;
    }

    LedgerName name() {
      return link.neighbour();
    }

    boolean isAbsent() {
      return end == null;
    }

    /**
     * Whether it is a closed child that says nothing. It is still asked, and the evidence is kept
     * for it, but nothing waits for its word.
     */
    boolean isGone() {
      return end == null && unsettledEnd == null && assertions == 0 && closures.hasLeft(name());
    }

    /** Whether it, or one below it, is still waited for. */
    boolean lacksSome() {
      return maySayMore() && !isGone();
    }

    boolean maySayMore() {
      return end == null || end.lacksSome();
    }

    /** Whether it, and all below it, have said all. */
    boolean hasSpoken() {
      return unsettledEnd != null ? !unsettledEnd.lacksSome() : !lacksSome();
    }

    long reached() {
      return end == null ? 0 : end.reached();
    }

    boolean mayYetBeShownMore() {
      return link.state() == Link.State.SHUT || (link.state() == Link.State.CUT && assertions > 0);
    }

    /** A hub goes on unaided, so no operator has said there that a closed child stayed closed. */
    boolean isSure() {
      return end != null ? end.sure() : isGone() && !config.role().isHub();
    }

    /**
     * A custodian that is sure of its clients' outcomes may still have lost those of its own
     * accounts.
     */
    boolean mayHaveForgotten() {
      return !isSure() || !listens();
    }

    /** Whether it holds its records itself, and waits to be told how each ended. */
    boolean listens() {
      return end != null && !end.rebuilding();
    }
  }

  private final LedgerConfig config;
  private final Closures closures;
  private final Links links;
  private final Map<LedgerName, Witness> byName = new TreeMap<>();

  /** A code that two children share names neither. */
  private final Map<Integer, Optional<Witness>> byCode = new TreeMap<>();

  Witnesses(LedgerConfig config, Closures closures, Links links) {
    this.config = config;
    this.closures = closures;
    this.links = links;
  }

  /** One that an earlier rebuild never heard is still asked for all that it was asked then. */
  void askAll(long id, long booksMillis) {
    Map<LedgerName, Witness> earlier = new TreeMap<>(byName);
    byName.clear();
    byCode.clear();
    for (Link link : links.all()) {
      Witness old = earlier.get(link.neighbour());
      // Old disks may have run on, and given positions past the acknowledged ones to other
      // messages.
      boolean sendsOutcomes = config.trusts(link.neighbour()) && config.role() != Role.CENTRAL_BANK;
      add(
          link,
          old != null && old.isAbsent()
              ? new Testimony.Request(
                  id,
                  old.request.since(),
                  old.request.booksMillis(),
                  link.sent(),
                  old.request.acknowledged(),
                  old.request.received(),
                  config.role().isRoot())
              : new Testimony.Request(
                  id,
                  // A rebuild that was cut short may have booked more than the link shows.
                  Math.max(
                      old == null ? 0 : old.request.since(),
                      sendsOutcomes ? link.settledThrough() : link.acknowledged()),
                  booksMillis,
                  link.sent(),
                  link.acknowledged(),
                  link.received(),
                  config.role().isRoot()));
    }
    byName.values().forEach(witness -> witness.link.partedAfter(witness.request.since()));
  }

  /**
   * Asks again each child that went back too, since it can now say more. False if there is none.
   */
  boolean noteThatRootIsLost() {
    List<Witness> untold =
        children().filter(child -> !child.listens() && !child.request.rootIsLost()).toList();
    for (Witness child : untold) {
      child.end = null;
      child.request = child.request.withRootLost();
    }
    return !untold.isEmpty();
  }

  private Witness add(Link link, Testimony.Request request) {
    Witness witness = new Witness(link, !config.trusts(link.neighbour()), request);
    byName.put(link.neighbour(), witness);
    if (witness.isChild) {
      byCode.merge(
          HolderCode.of(link.neighbour()), Optional.of(witness), (_, _) -> Optional.empty());
    }
    return witness;
  }

  @Nullable Witness find(@Nullable LedgerName name) {
    return name == null ? null : byName.get(name);
  }

  Witness of(Assertion assertion) {
    return requireNonNull(byName.get(assertion.child()));
  }

  @Nullable Witness childWith(int code) {
    return byCode.getOrDefault(code, Optional.empty()).orElse(null);
  }

  /** A code that names nobody here is that of a forgotten child. */
  int known(int code) {
    return HolderCode.isOwn(code) || childWith(code) != null ? code : HolderCode.UNKNOWN;
  }

  Collection<Witness> all() {
    return byName.values();
  }

  /** A hub's parent, or the other root. An institution has two, and this is either. */
  Witness above() {
    return all().stream().filter(witness -> !witness.isChild).findFirst().orElseThrow();
  }

  Stream<Witness> children() {
    return all().stream().filter(witness -> witness.isChild);
  }

  /** Whether a ledger below, or at a root one in the other tree, may yet show a settlement. */
  boolean lacksSome() {
    return !byName.isEmpty() && (lacksSomeBelow() || otherRootLacksSome());
  }

  /** The same, or a closed child may yet be started again. */
  boolean maySayMore() {
    return lacksSome() || children().anyMatch(Witness::maySayMore);
  }

  boolean lacksSomeBelow() {
    return children().anyMatch(Witness::lacksSome);
  }

  boolean otherRootLacksSome() {
    Witness root = find(config.otherRoot());
    return root != null && !root.isAbsent() && root.lacksSome();
  }

  void write(ByteWriter out) {
    out.writeList(
        all(),
        (witness, _) -> {
          witness.name().write(out);
          witness.request.write(out);
          out.writeNullable(witness.end, Testimony.End::write);
          out.writeNullable(witness.unsettledEnd, Testimony.End::write);
        });
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      Witness witness = add(links.get(LedgerName.read(in)), Testimony.Request.read(in));
      witness.end = in.readNullable(Testimony.End::read);
      witness.unsettledEnd = in.readNullable(Testimony.End::read);
    }
  }
}
