package org.tidewater.ledger.operate;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Newcomer;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/** The children that have joined, in order. The founding ones are in the configuration. */
public final class Roster {
  private static final int MAX_NEIGHBOURS = 4_096;

  private final LedgerConfig config;
  private final Links links;
  private final BiConsumer<Tree, LedgerName> addToRelay;
  private final List<Newcomer> joined = new ArrayList<>();
  private final List<Newcomer> view = Collections.unmodifiableList(joined);

  public Roster(LedgerConfig config, Links links, BiConsumer<Tree, LedgerName> addToRelay) {
    this.config = config;
    this.links = links;
    this.addToRelay = addToRelay;
  }

  /** It only ever grows, at its end. */
  public List<Newcomer> joined() {
    return view;
  }

  /** Opens a child's link and omnibus. Admitting the same child again changes nothing. */
  public Result admit(Newcomer child) {
    if (joined.contains(child)) {
      return Result.DONE;
    }
    if (isTaken(child.name())) {
      return new Result.Refused(Refusal.NAME_TAKEN, Field.LEDGER);
    }
    if (!child.ladder().equals(config.ladder())) {
      return new Result.Refused(Refusal.LADDER_DIFFERS, Field.LADDER);
    }
    Map<Tree, Integer> depths = config.role().depthsOfChild(child.role(), this::depthIn);
    if (depths.values().stream().anyMatch(depth -> depth > Ladder.MAX_ROUTE)) {
      return new Result.Refused(Refusal.TOO_DEEP, Field.NONE);
    }
    if (depths.isEmpty() || !depths.equals(child.depths())) {
      return new Result.Refused(Refusal.WRONG_PARENT, Field.NONE);
    }
    if (links.all().size() >= MAX_NEIGHBOURS) {
      return new Result.Refused(Refusal.TOO_MANY_CHILDREN, Field.NONE);
    }
    enrol(child);
    return Result.DONE;
  }

  public boolean hasChild(Tree tree, LedgerName name) {
    Branch branch = config.branch(tree);
    return (branch != null && branch.children().contains(name))
        || joined.stream()
            .anyMatch(one -> one.name().equals(name) && one.depths().containsKey(tree));
  }

  private int depthIn(Tree tree) {
    return requireNonNull(config.branch(tree)).depth();
  }

  /** Names become folders and certificates, where letter case may not count. */
  private boolean isTaken(LedgerName name) {
    return Stream.concat(Stream.of(config.name()), links.all().stream().map(Link::neighbour))
        .anyMatch(known -> known.value().equalsIgnoreCase(name.value()));
  }

  private void enrol(Newcomer child) {
    joined.add(child);
    links.add(child.name());
    child.depths().keySet().forEach(tree -> addToRelay.accept(tree, child.name()));
  }

  private record Stored(List<Newcomer> joined) {}

  /** Comes before the links, the book and the relays, whose records name these children. */
  public List<Section> sections() {
    return List.of(
        Section.ofRecord(
            "roster",
            Stored.class,
            () -> new Stored(List.copyOf(joined)),
            stored -> stored.joined().forEach(this::enrol)));
  }
}
