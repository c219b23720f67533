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

/**
 * One host's directory, certificate and peer network, kept in step with each other and the disk.
 */
final class Connections implements KnownOperators {
  private static final Logger LOG = LoggerFactory.getLogger(Connections.class);

  private final HostId self;
  private final Path givenCards;
  private final DataDirectory data;
  private final Known known;
  private final CredentialList credentials;
  private final LedgerKeys keys;
  private final EventLoop loop;
  private final Consumer<Throwable> onHalt;
  private final Directory directory;
  private final NodeTls tls;
  private final PeerNetwork network;
  private final Map<LedgerName, SeenTokens> tokens = new HashMap<>();

  /** Null until the host listens. Before that there is no connection to review. */
  private @Nullable Host host;

  Connections(
      NodeFiles files,
      DataDirectory data,
      LoopConfig config,
      EventLoop loop,
      Consumer<Throwable> onHalt)
      throws IOException {
    this.self = config.host();
    this.givenCards = files.folder().resolve(Cards.GIVEN);
    this.data = data;
    this.credentials = files.credentials();
    this.keys = files.keys();
    this.loop = loop;
    this.onHalt = onHalt;
    known = new Known(files.folder());
    directory = Acquaintances.read(files, config, new Editions());
    known.keep(self, directory.cards());
    for (LedgerEntry ledger : config.ledgers()) {
      tokens.put(ledger.name(), new SeenTokens(known, ledger.name()));
    }
    tls = new NodeTls(files.config(), self, files.folder(), directory);
    FixedSettings fixed = FixedSettings.of(files.config(), config);
    network =
        new PeerNetwork(
            self,
            directory,
            new Passes(
                directory,
                known,
                tokens.keySet().stream().collect(Collectors.toMap(name -> name, keys::of))),
            peer -> peer.equals(KeptBy.HOST) ? KeptBy.DIGEST : fixed.digestFor(peer, keys),
            loop,
            tls);
  }

  private void offer(List<Card> cards) {
    cards.forEach(directory::offer);
  }

  void listen(Address address, Host recovered) throws IOException {
    loop.executor().execute(() -> host = recovered);
    network.exchangeStops(recovered.switchover());
    network.listen(address, recovered::receive);
    var _ = loop.executor().scheduleWithFixedDelay(() -> noteTokens(recovered), 0, 1, SECONDS);
  }

  private void noteTokens(Host running) {
    try {
      for (Replica replica : running.replicas()) {
        requireNonNull(tokens.get(replica.name())).note(replica.inspect().credentials());
      }
    } catch (IOException | RuntimeException | Error e) {
      // The executor would only end the task.
      onHalt.accept(e);
    }
  }

  @Override
  public boolean hasSeenToken(LedgerName ledger, Grant grant) {
    return requireNonNull(tokens.get(ledger)).contains(grant);
  }

  /** Reads the cards, the certificate and the key again. It blocks, so call it off the loop. */
  void reload() throws IOException {
    Acquaintances.take(
        givenCards, cards -> loop.executor().submit(() -> offer(cards)).syncUninterruptibly());
    X509Certificate before = tls.certificate();
    tls.reload();
    if (!tls.certificate().equals(before)) {
      String serial = Certificates.serial(tls.certificate());
      LOG.info("{} now presents certificate {}, good until {}", self, serial, tls.expiry());
    }
  }

  Directory directory() {
    return directory;
  }

  PeerNetwork network() {
    return network;
  }

  NodeTls tls() {
    return tls;
  }

  @Override
  public Contact contact(LedgerName ledger) {
    return directory.contact(ledger);
  }

  @Override
  public CardKeys cardKeys(LedgerName ledger) {
    return new CardKeys(keys.of(ledger));
  }

  @Override
  public Card card() {
    return directory.own().card();
  }

  @Override
  public void publish(Card card) {
    directory.publish(card);
  }

  @Override
  public Optional<String> clash(Contact contact) {
    return directory.clash(contact);
  }

  @Override
  public WholeFile.Contents seal(Backup backup, String since) {
    LedgerName ledger = backup.heading().ledger();
    Backup whole =
        backup.with(
            new Backup.Enclosures(
                Certificates.fingerprint(Certificates.encode(directory.own().founding())),
                directory.cardsAround(ledger).stream().map(PublicFiles::toJson).toList()));
    return out -> SealedBackup.write(whole, since, keys.of(ledger), new SecureRandom(), out);
  }

  @Override
  public Peers peers(LedgerName ledger) {
    List<Peers.Host> all = new ArrayList<>();
    directory.circle(ledger).forEach((name, hosts) -> hosts.forEach(id -> all.add(peer(name, id))));
    return new Peers(
        Certificates.serial(tls.certificate()), tls.expiry(), credentials.digestFor(ledger), all);
  }

  @Override
  public void dial(LedgerName ledger) {
    directory.circle(ledger).values().forEach(hosts -> hosts.forEach(network::dial));
  }

  private Peers.Host peer(LedgerName ledger, HostId id) {
    Card card = requireNonNull(directory.operatorOf(id)).card();
    String address = directory.address(id).toString();
    return new Peers.Host(
        ledger.value(), id.value(), card.operator(), card.number(), address, network.reaches(id));
  }

  private final class Editions implements Directory.Listener {
    @Override
    public void save(List<Card> cards) {
      try {
        data.write(Known.cardsName(self), Cards.toJson(cards));
        known.keep(self, cards);
      } catch (IOException e) {
        throw halt(e);
      }
    }

    @Override
    public void admitted(JoinRequest request) {
      try {
        known.keep(request);
      } catch (IOException e) {
        throw halt(e);
      }
    }

    private UncheckedIOException halt(IOException cause) {
      onHalt.accept(cause);
      return new UncheckedIOException(cause);
    }

    @Override
    public void changed(Operator operator, Set<HostId> replaced) {
      LOG.info("{} has edition {} of {}'s card", self, operator.card().number(), operator.name());
      if (host == null) {
        return;
      }
      network.review(operator);
      replaced.forEach(host::replaced);
      if (operator.name().equals(directory.own().name())) {
        checkOwnCertificate(operator);
      }
    }

    private void checkOwnCertificate(Operator own) {
      if (own.hasReplaced(self, tls.certificate())) {
        onHalt.accept(
            new IOException("another machine has replaced " + self + "; leave it stopped"));
      } else if (own.hasRevoked(tls.certificate())) {
        LOG.warn("{} is shut out until it has a new certificate: its own is revoked", self);
      }
    }
  }
}
