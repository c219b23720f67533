package org.tidewater.server.trust;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Cards;
import org.tidewater.api.operator.Certificates;
import org.tidewater.api.operator.Contact;
import org.tidewater.api.operator.JoinRequest;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.Address;
import org.tidewater.server.config.KeeperSettings;
import org.tidewater.server.config.KeptBy;
import org.tidewater.server.config.LedgerEntry;
import org.tidewater.server.config.LoopConfig;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.config.OperatorConfig;

/**
 * One host's knowledge of its own operator and its neighbours': the configuration, the children
 * that have joined since, and each operator's card. It changes only on the host's loop, and any
 * thread may ask {@link #own}.
 */
public final class Directory {
  /** Hears of a new edition, on the loop. */
  public interface Listener {
    /** Must make them durable. Nothing acts on an edition that a restart could forget. */
    void save(List<Card> cards);

    void changed(Operator operator, Set<HostId> replaced);

    /** Must make it durable, since a backup from before it does not know of the child. */
    default void admitted(JoinRequest request) {}
  }

  private record Site(String operator, Address firstAddress) {}

  private final String ownOperator;
  private final Listener listener;
  private final Map<String, Operator> operators = new ConcurrentHashMap<>();
  private final Map<HostId, Site> sites = new HashMap<>();

  /** For each ledger here, its own hosts and then each neighbour's. */
  private final Map<LedgerName, Map<LedgerName, List<HostId>>> circles = new HashMap<>();

  private final Set<HostId> notChildren = new HashSet<>(Set.of(KeptBy.HOST));

  /** Not yet verified: they are of children that the log here has not yet reached. */
  private final Map<String, List<Card>> early = new TreeMap<>();

  /** The requests to join that are on record apart from the books, by parent and child. */
  private final Map<List<String>, JoinRequest> recorded = new LinkedHashMap<>();

  /** Reads the authorities that the configuration names, relative to {@code folder}. */
  public Directory(NodeConfig node, LoopConfig loop, Path folder, Listener listener)
      throws IOException {
    this(node.operator(), node.operators(), folder, listener);
    for (LedgerEntry ledger : loop.ledgers()) {
      Map<LedgerName, List<HostId>> circle = new LinkedHashMap<>();
      circle.put(ledger.name(), ledger.replicas());
      circle.putAll(ledger.neighbours());
      circles.put(ledger.name(), circle);
      Stream.concat(Stream.of(ledger.name()), ledger.above())
          .map(circle::get)
          .forEach(notChildren::addAll);
    }
  }

  /** A keeper's, which knows only its ledgers' own replicas. */
  public Directory(KeeperSettings keeper, Path folder, Listener listener) throws IOException {
    X509Certificate authority = PemFiles.read(folder.resolve(keeper.authority())).getFirst();
    this(keeperName(authority), keeper.operators(), folder, listener);
    addKeeper(keeper.address(), authority);
    keeper.ledgers().forEach((ledger, hosts) -> circles.put(ledger, Map.of(ledger, hosts)));
  }

  private Directory(
      String ownOperator, Map<String, OperatorConfig> trusted, Path folder, Listener listener)
      throws IOException {
    this.ownOperator = ownOperator;
    this.listener = listener;
    for (Map.Entry<String, OperatorConfig> entry : trusted.entrySet()) {
      String name = entry.getKey();
      Path authority = folder.resolve(entry.getValue().authority());
      operators.put(name, Operator.founded(name, PemFiles.read(authority).getFirst()));
      entry.getValue().hosts().forEach((host, address) -> sites.put(host, new Site(name, address)));
    }
  }

  /** It counts as an operator with one host, which is in no ledger's circle. */
  public void addKeeper(Address address, X509Certificate authority) {
    String name = keeperName(authority);
    operators.put(name, Operator.founded(name, authority));
    sites.put(KeptBy.HOST, new Site(name, address));
  }

  /** No operator has it by chance. */
  private static String keeperName(X509Certificate authority) {
    return "keeper-" + Certificates.fingerprint(Certificates.encode(authority));
  }

  /** Takes back what {@link Listener#save} kept. */
  public void restore(List<Card> cards) {
    for (Card card : cards) {
      if (operators.computeIfPresent(card.operator(), (_, known) -> known.updated(card)) == null) {
        putAside(card);
      }
    }
  }

  private void putAside(Card card) {
    early.merge(
        card.operator(),
        List.of(card),
        (kept, _) -> Cards.newest(Stream.concat(kept.stream(), Stream.of(card))));
  }

  /** Every card that has an edition, in order of name. */
  public List<Card> cards() {
    return Cards.newest(
        Stream.concat(
                operators.values().stream().map(Operator::card),
                early.values().stream().flatMap(List::stream))
            .filter(card -> card.number() > 0));
  }

  /** Those of a ledger here and of its neighbours. */
  public List<Card> cardsAround(LedgerName ledger) {
    return Cards.newest(
        circle(ledger).values().stream()
            .map(hosts -> requireNonNull(operatorOf(hosts.getFirst())).card())
            .filter(card -> card.number() > 0));
  }

  /**
   * As {@link #offer}, for a card that comes straight from the operator. One that was signed in an
   * out-of-date folder is refused, so that its sender finds out.
   */
  public void publish(Card card) {
    Card held = own().card();
    if (card.operator().equals(ownOperator)
        && card.number() > held.number()
        && (card.undoesChangeIn(held) || !card.forgetsRevoked(held).isEmpty())) {
      throw new IllegalArgumentException(
          "edition %d would let back in what edition %d shuts out; run 'tidewater certificate publish' in the operator's latest folder"
              .formatted(card.number(), held.number()));
    }
    offer(card);
  }

  /**
   * Takes whatever is new in a card, and returns whether anything was. A neighbour may offer only
   * its own card and this operator's.
   *
   * @throws IllegalArgumentException if the card is unsound
   */
  public boolean offer(Card card) {
    Operator known = operators.get(card.operator());
    if (known == null) {
      putAside(card);
      return false;
    }
    Operator next = known.updated(card);
    if (next.card().equals(known.card())) {
      return false;
    }
    Stream<Card> others = cards().stream().filter(other -> !other.operator().equals(next.name()));
    listener.save(Cards.newest(Stream.concat(Stream.of(next.card()), others)));
    operators.put(next.name(), next);
    listener.changed(
        next,
        hostsOf(next.name()).stream()
            .filter(host -> !next.moveOf(host).equals(known.moveOf(host)))
            .collect(Collectors.toSet()));
    return true;
  }

  /**
   * Checks that a contact is sound, and does not take a name that is another operator's here.
   *
   * @return the name that clashes, if one does
   * @throws IllegalArgumentException if it is unsound
   */
  public Optional<String> clash(Contact contact) {
    X509Certificate authority = Certificates.decode(contact.authority());
    for (Contact.Host host : contact.hosts()) {
      var _ = Address.parse(host.address());
      Site site = sites.get(new HostId(host.name()));
      if (site != null && !site.operator().equals(contact.operator())) {
        return Optional.of("a host called " + host.name());
      }
    }
    return Optional.ofNullable(operators.get(contact.operator()))
        .filter(known -> !known.founding().equals(authority))
        .map(known -> "an operator called " + known.name());
  }

  /** Adds a child of a ledger here. Its contact must not {@link #clash}. */
  public void add(JoinRequest request) {
    record(request);
    LedgerName parent = new LedgerName(request.parent());
    LedgerName child = new LedgerName(request.ledger());
    Contact contact = request.contact();
    String name = contact.operator();
    operators.putIfAbsent(name, Operator.founded(name, Certificates.decode(contact.authority())));
    for (Contact.Host host : contact.hosts()) {
      sites.putIfAbsent(new HostId(host.name()), new Site(name, Address.parse(host.address())));
    }
    requireNonNull(circles.get(parent))
        .put(child, contact.hostNames().stream().map(HostId::new).toList());
    List<Card> waiting = early.remove(name);
    if (waiting != null) {
      waiting.forEach(this::offer);
    }
  }

  /** Notes that a ledger here once admitted a child. Only its books make that a neighbour. */
  public void record(JoinRequest request) {
    if (recorded.putIfAbsent(List.of(request.parent(), request.ledger()), request) == null) {
      listener.admitted(request);
    }
  }

  Stream<JoinRequest> admissions() {
    return recorded.values().stream();
  }

  /** Those on record that the books here lack, as they do if they are empty or from a backup. */
  public Stream<JoinRequest> forgotten() {
    return recorded.values().stream()
        .filter(request ->
            !circle(new LedgerName(request.parent()))
                .containsKey(new LedgerName(request.ledger())));
  }

  /** Whether that host is a replica of a ledger here. No other may know of its children. */
  public boolean isReplicaOf(LedgerName ledger, HostId host) {
    return circles.containsKey(ledger) && requireNonNull(circle(ledger).get(ledger)).contains(host);
  }

  public Operator own() {
    return requireNonNull(operators.get(ownOperator));
  }

  /** Null for a stranger. */
  public @Nullable Operator operatorOf(HostId host) {
    Site site = sites.get(host);
    return site == null ? null : operators.get(site.operator());
  }

  public Set<HostId> hostsOf(String operator) {
    return sites.keySet().stream()
        .filter(host -> siteOf(host).operator().equals(operator))
        .collect(Collectors.toSet());
  }

  /** Where to dial a known host now. */
  public Address address(HostId host) {
    return requireNonNull(operatorOf(host))
        .moveOf(host)
        .map(move -> Address.parse(move.address()))
        .orElse(siteOf(host).firstAddress());
  }

  /** The hosts of a ledger here, and then those of each of its neighbours. */
  public Map<LedgerName, List<HostId>> circle(LedgerName ledger) {
    return Collections.unmodifiableMap(requireNonNull(circles.get(ledger)));
  }

  /** Every host of a ledger here or of one of its neighbours, and the keeper. */
  public Set<HostId> hostsToReach() {
    return Stream.concat(
            circles.values().stream()
                .flatMap(circle -> circle.values().stream())
                .flatMap(List::stream),
            keeper().stream())
        .collect(Collectors.toSet());
  }

  /** Whether that host holds neither a peer, a parent, the other root nor the keeper. */
  public boolean hasOnlyChildren(HostId host) {
    return !notChildren.contains(host);
  }

  private List<HostId> keeper() {
    return sites.containsKey(KeptBy.HOST) ? List.of(KeptBy.HOST) : List.of();
  }

  public Contact contact(LedgerName ledger) {
    List<Contact.Host> hosts =
        requireNonNull(circle(ledger).get(ledger)).stream()
            .map(host -> new Contact.Host(host.value(), address(host).toString()))
            .toList();
    return new Contact(ownOperator, Certificates.encode(own().founding()), hosts);
  }

  /** Whether some operator here vouches for the chain. */
  public boolean trusts(List<X509Certificate> chain) {
    return operators.values().stream().anyMatch(operator -> operator.vouchesFor(chain));
  }

  public boolean speaksFor(List<X509Certificate> chain, HostId host) {
    Operator operator = operatorOf(host);
    return operator != null
        && operator.vouchesFor(chain)
        && !operator.hasReplaced(host, chain.getFirst());
  }

  /**
   * The cards that each host is to be shown. All see this operator's. A neighbour's goes only to
   * the other replicas of the ledger that it neighbours, so nobody learns of a non-neighbour, and
   * back to that neighbour, which may have lost it with its machines.
   */
  public Map<HostId, Set<Card>> audiences() {
    Map<HostId, Set<Card>> shown = new HashMap<>();
    show(own().card(), keeper(), shown);
    circles.forEach((ledger, circle) -> {
      List<HostId> members = requireNonNull(circle.get(ledger));
      for (List<HostId> hosts : circle.values()) {
        show(own().card(), hosts, shown);
        Card theirs = requireNonNull(operatorOf(hosts.getFirst())).card();
        show(theirs, members, shown);
        show(theirs, hosts, shown);
      }
    });
    return shown;
  }

  private static void show(Card card, List<HostId> hosts, Map<HostId, Set<Card>> shown) {
    if (card.number() > 0) {
      hosts.forEach(host -> shown.computeIfAbsent(host, _ -> new HashSet<>()).add(card));
    }
  }

  private Site siteOf(HostId host) {
    return requireNonNull(sites.get(host));
  }
}
