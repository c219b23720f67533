package org.tidewater.ledger;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.context.Closures;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.view.Directory;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * A fingerprint of all that an operator has forbidden: the drain, suspensions, the rules of four
 * eyes and of totals, and cards that are no longer trusted. Each process keeps it apart from its
 * disk, so that a restored ledger can tell whether it has lost any of those.
 */
final class Controls {
  private final Parts parts;
  private @Nullable Long fingerprint;

  Controls(Parts parts) {
    this.parts = parts;
  }

  /** Working it out reads every link and card, so everyday commands leave it alone. */
  void mayChangeBy(Command command) {
    if (command instanceof Command.Request request
        ? !isEveryday(Access.unsigned(request))
        : command instanceof Command.Recovering) {
      fingerprint = null;
    }
  }

  private static boolean isEveryday(Command.Request request) {
    return request instanceof Command.Instruct
        || request instanceof Command.InOrder
        || request instanceof Command.Open
        || request instanceof Control;
  }

  /** Always positive. */
  long fingerprint() {
    if (fingerprint == null) {
      fingerprint = parts.context.hasher().firstWordOfHash(describe()) >>> 1 | 1;
    }
    return fingerprint;
  }

  private byte[] describe() {
    Closures closures = parts.context.closures();
    Directory directory = parts.counterparties.directory();
    ByteWriter out =
        new ByteWriter()
            .writeBoolean(closures.isDraining())
            .writeBoolean(parts.context.totalsRule().required())
            .writeInt(directory.oldestGeneration());
    parts.reception.proposals().rule().write(out);
    parts.links.all().stream()
        .map(Link::neighbour)
        .filter(closures::isSuspended)
        .sorted()
        .forEach(child -> child.write(out));
    for (Directory.Entry entry : directory.entries()) {
      int oldestTrusted = entry.cards().isEmpty() ? 0 : entry.cards().getFirst().generation();
      // Losing a counterparty's first card gives nobody a right.
      if (oldestTrusted != 1) {
        entry.name().write(out.writeInt(oldestTrusted));
      }
    }
    return out.toArray();
  }
}
