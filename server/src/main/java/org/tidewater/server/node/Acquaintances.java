package org.tidewater.server.node;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Cards;
import org.tidewater.api.operator.Certificates;
import org.tidewater.api.operator.Contact;
import org.tidewater.api.operator.JoinRequest;
import org.tidewater.api.operator.Peers;
import org.tidewater.api.operator.PublicFiles;
import org.tidewater.ledger.command.Grant;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Host;
import org.tidewater.replica.Replica;
import org.tidewater.replica.backup.Backup;
import org.tidewater.replica.backup.SealedBackup;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.seal.CardKeys;
import org.tidewater.server.config.Address;
import org.tidewater.server.config.ConfigException;
import org.tidewater.server.config.CredentialList;
import org.tidewater.server.config.FixedSettings;
import org.tidewater.server.config.KeptBy;
import org.tidewater.server.config.LedgerEntry;
import org.tidewater.server.config.LedgerKeys;
import org.tidewater.server.config.LoopConfig;
import org.tidewater.server.disk.DataDirectory;
import org.tidewater.server.http.control.KnownOperators;
import org.tidewater.server.loop.EventLoop;
import org.tidewater.server.peer.PeerNetwork;
import org.tidewater.server.trust.Directory;
import org.tidewater.server.trust.Known;
import org.tidewater.server.trust.NodeTls;
import org.tidewater.server.trust.Operator;
import org.tidewater.server.trust.Passes;

/** Reads all that a host knows of other hosts when it starts. */
final class Acquaintances {
  private Acquaintances() {}

  /** For a start that is only tried, which saves no edition. */
  static Directory read(NodeFiles files, LoopConfig config) throws IOException {
    return read(files, config, new Directory.Listener() {
      @Override
      public void save(List<Card> cards) {}

      @Override
      public void changed(Operator operator, Set<HostId> replaced) {}
    });
  }

  static Directory read(NodeFiles files, LoopConfig config, Directory.Listener listener) throws IOException {
    HostId self = config.host();
    Directory directory = new Directory(files.config(), config, files.folder(), listener);
    KeptBy keeper = files.keeper();
    if (keeper != null) {
      directory.addKeeper(keeper.address(), Certificates.decode(keeper.authority()));
    }
    Known known = new Known(files.folder());
    known.checkWritable();
    // Either copy may be the one that is left, or the later.
    for (Path learned : List.of(files.data().resolve(Known.cardsName(self)), known.cardsFile(self))) {
      take(learned, directory::restore);
    }
    for (LedgerEntry ledger : config.ledgers()) {
      known.admittedBy(ledger.name()).forEach(directory::record);
    }
    take(files.folder().resolve(Cards.GIVEN), cards -> cards.forEach(directory::offer));
    return directory;
  }

  static void take(Path file, Consumer<List<Card>> taker)
      throws IOException {
    List<Card> cards = Cards.read(file);
    try {
      taker.accept(cards);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(
          file, e.getMessage() + "; copy it again, and keep the first authority in operators", e);
    }
  }

}
