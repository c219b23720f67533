package org.tidewater.ledger.operate;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.context.Levels;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;

/** The ledger's last change of release, and the telling of its neighbours. */
public final class Succession {
  private final Levels levels;
  private final Links links;
  private final BooleanSupplier tradesByName;
  private Command.@Nullable Stop last;

  /** Who has sent messages in this command, and has been told nothing yet. */
  private @Nullable LedgerName newcomer;

  public Succession(Levels levels, Links links, BooleanSupplier tradesByName) {
    this.tradesByName = tradesByName;
    this.levels = levels;
    this.links = links;
  }

  public void apply(Command.Stop stop) {
    last = stop;
  }

  public void apply(Command.Levelling change) {
    switch (change) {
      case Command.Levelling.Promise() -> levels.promise(this::send);
      case Command.Levelling.WentBack(LedgerName neighbour) -> levels.wentBack(neighbour);
    }
  }

  private void send(LedgerName neighbour, Message.Speaks speaks) {
    links.get(neighbour).send(speaks);
  }

  public Command.@Nullable Stop last() {
    return last;
  }

  public boolean hasNews() {
    return levels.mayHaveNews(links.count())
        && links.all().stream()
            .map(Link::neighbour)
            .anyMatch(neighbour -> levels.newsFor(neighbour, isInUse(neighbour)) != null);
  }

  public void noteHeard(Link link) {
    if (!levels.hasTold(link.neighbour())) {
      newcomer = link.neighbour();
      levels.noteFirstUse();
    }
  }

  /** Use under an earlier release does not count, or an upgrade would outdate every backup. */
  private boolean isInUse(LedgerName neighbour) {
    return neighbour.equals(newcomer)
        || (levels.hasTold(neighbour) && links.get(neighbour).received() > 0);
  }

  public void tellNeighbours() {
    if (levels.mayHaveNews(links.count())) {
      levels.tell(links.all().stream().map(Link::neighbour).toList(), this::isInUse, this::send);
    }
    newcomer = null;
    // Only beside other messages, since a link that has not moved is evidence at a start.
    LedgerName custodian = tradesByName.getAsBoolean() ? levels.unasked() : null;
    if (custodian != null && links.get(custodian).backlog() > 0) {
      links.get(custodian).send(levels.ask(custodian));
    }
  }

  public void tellAgain(Link reopened) {
    levels.tellOne(reopened.neighbour(), reopened.received() > 0, this::send);
  }

  private record Stored(Command.@Nullable Stop last) {}

  public List<Section> sections() {
    return List.of(
        Section.ofRecord(
            "switch", Stored.class, () -> new Stored(last), stored -> last = stored.last()));
  }
}
