package org.tidewater.server.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Cards;
import org.tidewater.api.operator.Certificates;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.ConfigException;
import org.tidewater.server.config.KeptBy;
import org.tidewater.server.config.LedgerEntry;
import org.tidewater.server.config.LoopConfig;
import org.tidewater.server.trust.Directory;
import org.tidewater.server.trust.Known;
import org.tidewater.server.trust.Operator;

/** Reads all that a host knows of other hosts when it starts. */
final class Acquaintances {
  private Acquaintances() {}

  /** For a start that is only tried, which saves no edition. */
  static Directory read(NodeFiles files, LoopConfig config) throws IOException {
    return read(
        files,
        config,
        new Directory.Listener() {
          @Override
          public void save(List<Card> cards) {}

          @Override
          public void changed(Operator operator, Set<HostId> replaced) {}
        });
  }

  static Directory read(NodeFiles files, LoopConfig config, Directory.Listener listener)
      throws IOException {
    HostId self = config.host();
    Directory directory = new Directory(files.config(), config, files.folder(), listener);
    KeptBy keeper = files.keeper();
    if (keeper != null) {
      directory.addKeeper(keeper.address(), Certificates.decode(keeper.authority()));
    }
    Known known = new Known(files.folder());
    known.checkWritable();
    // Either copy may be the one that is left, or the later.
    for (Path learned :
        List.of(files.data().resolve(Known.cardsName(self)), known.cardsFile(self))) {
      take(learned, directory::restore);
    }
    for (LedgerEntry ledger : config.ledgers()) {
      known.admittedBy(ledger.name()).forEach(directory::record);
    }
    take(files.folder().resolve(Cards.GIVEN), cards -> cards.forEach(directory::offer));
    return directory;
  }

  static void take(Path file, Consumer<List<Card>> taker) throws IOException {
    List<Card> cards = Cards.read(file);
    try {
      taker.accept(cards);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(
          file, e.getMessage() + "; copy it again, and keep the first authority in operators", e);
    }
  }
}
