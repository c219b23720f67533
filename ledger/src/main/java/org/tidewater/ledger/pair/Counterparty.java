package org.tidewater.ledger.pair;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Foresight;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.command.PairKey;
import org.tidewater.ledger.context.Invariant;
import org.tidewater.ledger.table.Row;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;

/**
 * A ledger that this one can trade with by name. It is that one ledger for good, whoever has its
 * name later. Its row has all that a trade needs unless it sends notes, and follows from its {@link
 * Contact}.
 */
public final class Counterparty extends Row {
  public static final int BODY_BYTES = 2 * Parcel.TEXT_BYTES;

  /** The least that {@link #bodiesARoundTrip} can be. */
  public static final int BODIES_A_ROUND_TRIP = Letter.MOST_BACKLOG;

  private static final RowLayout LAYOUT = new RowLayout();
  private static final RowLayout.Wide OUTWARD = LAYOUT.wide();
  private static final RowLayout.Wide INWARD = LAYOUT.wide();
  private static final RowLayout.Field LEVEL = LAYOUT.bits(8);
  private static final RowLayout.Field LIVE = LAYOUT.flag();
  private static final RowLayout.Field HAS_CIRCUIT = LAYOUT.flag();
  static final int WIDTH = LAYOUT.words();

  private final Post post;

  Counterparty(Post post, int number) {
    super(post.rows, number - 1, WIDTH);
    this.post = post;
  }

  /** From 1, and the same at every replica. */
  public int number() {
    return slot() + 1;
  }

  private Contact contact() {
    return post.contact(number());
  }

  public PartyName name() {
    return contact().name;
  }

  /** Its name, and the BICs and LEI on its newest card. */
  public List<PartyName> names() {
    return contact().names;
  }

  /** As {@link Card#ledger}. */
  public Optional<PartyName> ledger() {
    return isRevoked() ? Optional.of(name()) : contact().keys.cards().getLast().ledger();
  }

  /** Whether it has a card to trade by name under. */
  public boolean isLive() {
    return is(LIVE);
  }

  /** One that is neither this nor live has a card of 0.4.0, which still names it on tickets. */
  public boolean isRevoked() {
    return !isLive() && contact().keys.isEmpty();
  }

  /** Whether it is in this ledger's own institution. */
  public boolean isInside() {
    return isLive() && mayBeInside() && contact().keys.institution().equals(post.key.get());
  }

  /** A new fund cannot tell until its parent has told it their institution's key. */
  public boolean mayBeInside() {
    return !is(HAS_CIRCUIT);
  }

  void setCircuit(@Nullable Circuit circuit) {
    contact().circuit = circuit;
    set(HAS_CIRCUIT, circuit != null);
    setLevel(Dialect.PRIVATE_LEVEL);
  }

  /** The newest that it is known to have too, or null if it is not live. */
  void setKey(@Nullable PairKey key) {
    post.guessKeys = null;
    set(LIVE, key != null);
    if (key != null) {
      set(OUTWARD, key.outward());
      set(INWARD, key.inward());
    }
  }

  Secret outwardKey() {
    return getSecret(OUTWARD);
  }

  Secret inwardKey() {
    return getSecret(INWARD);
  }

  /** The level that its last body showed, in this session. */
  public int level() {
    return (int) get(LEVEL);
  }

  void setLevel(int level) {
    set(LEVEL, level);
  }

  /**
   * Keeps the array, of up to {@link #BODY_BYTES}, and delivers it once and in order.
   *
   * @return false if it has no circuit, or too many waiting. The listener hears when to try again
   */
  public boolean send(byte[] body) {
    Invariant.check(body.length <= BODY_BYTES, "a body does not fit in a note");
    Circuit circuit = contact().circuit;
    return circuit != null && circuit.send(body);
  }

  /** How many bodies it has yet to acknowledge. */
  public int queued() {
    Circuit circuit = contact().circuit;
    return circuit == null ? 0 : circuit.queued();
  }

  /** About how many bodies it has queued for this ledger. It has boxes for as many as wait. */
  public int theirQueue() {
    Circuit circuit = contact().circuit;
    return circuit == null ? 0 : 2 * circuit.theirBacklog() * circuit.bodiesANote();
  }

  /** How many its channel carries in a round trip. */
  public int bodiesARoundTrip() {
    Circuit circuit = contact().circuit;
    return BODIES_A_ROUND_TRIP * (circuit == null ? 1 : circuit.bodiesANote());
  }

  /** How many it has acknowledged in this epoch. The count wraps around. */
  public int acknowledged() {
    Circuit circuit = contact().circuit;
    return circuit == null ? 0 : circuit.acknowledged();
  }

  /** For this ledger's lock that pays it. It must be live, as for {@link #guess}. */
  public Proof prove(Attempt attempt) {
    return post.ciphers.proof(outwardKey(), attempt);
  }

  /** Whether a lock that pays this ledger is its. */
  public boolean hasProved(Attempt attempt, Proof proof) {
    return (isLive() && proves(inwardKey(), attempt, proof))
        || contact().keys.all().anyMatch(key -> proves(key.inward(), attempt, proof));
  }

  private boolean proves(Secret key, Attempt attempt, Proof proof) {
    return post.ciphers.proof(key, attempt).bits() == proof.bits();
  }

  /** As {@link #prove}, for a bid. */
  public BidProof proveBid(Attempt attempt) {
    return post.ciphers.bidProof(outwardKey(), attempt);
  }

  /** The tag that answers a bid, or null if the bid is not its. */
  public @Nullable Tag answerTo(Attempt bid, Proof proof) {
    Tag tag = isLive() ? answerWith(inwardKey(), bid, proof) : null;
    return tag != null
        ? tag
        : contact()
            .keys
            .all()
            .map(key -> answerWith(key.inward(), bid, proof))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  private @Nullable Tag answerWith(Secret key, Attempt bid, Proof proof) {
    BidProof right = post.ciphers.bidProof(key, bid);
    return right.proof().equals(proof) ? right.sellersTag() : null;
  }

  /** A secret that both sides can work out. They may differ until a note follows a rotation. */
  public Secret guess(boolean weSell, MatchTerms terms) {
    return post.ciphers.guess(getSecret(weSell ? OUTWARD : INWARD), terms);
  }

  /** Whether that would give the same now. */
  public boolean wouldGuess(boolean weSell, Foresight.Guess earlier) {
    return getSecret(weSell ? OUTWARD : INWARD).equals(earlier.key());
  }

  /** What it may have been under any pair of cards, with today's first. */
  public Stream<Secret> guesses(boolean weSell, MatchTerms terms) {
    return Stream.concat(
            Stream.of(getSecret(weSell ? OUTWARD : INWARD)),
            contact().keys.all().map(key -> weSell ? key.outward() : key.inward()))
        .distinct()
        .map(key -> post.ciphers.guess(key, terms));
  }
}
