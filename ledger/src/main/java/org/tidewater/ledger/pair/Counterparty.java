package org.tidewater.ledger.pair;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.command.PairKey;
import org.tidewater.ledger.context.Invariant;
import org.tidewater.ledger.table.Row;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.wire.ByteReader;

/**
 * A ledger that this one can trade with by name. It stays the same through every rotation. Its row
 * has all that a trade needs unless it sends notes, and follows from its {@link Contact}.
 */
public final class Counterparty extends Row {
  public static final int BODY_BYTES = Letter.MOST_BODY_BYTES;
  public static final int BODIES_A_ROUND_TRIP = Letter.MOST_BACKLOG;

  private static final RowLayout LAYOUT = new RowLayout();
  private static final RowLayout.Wide OUTWARD = LAYOUT.wide();
  private static final RowLayout.Wide INWARD = LAYOUT.wide();
  private static final RowLayout.Field LEVEL = LAYOUT.bits(8);
  private static final RowLayout.Field LIVE = LAYOUT.flag();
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

  /** Its name, and the BICs and LEI on its newest card that is trusted. */
  public List<PartyName> names() {
    return isLive() ? contact().keys.cards().getLast().names() : List.of(name());
  }

  /** As {@link Card#ledger}. */
  public Optional<PartyName> ledger() {
    return isLive() ? contact().keys.cards().getLast().ledger() : Optional.of(name());
  }

  /** Whether it has a card that is not revoked. */
  public boolean isLive() {
    return is(LIVE);
  }

  /** Whether it is in this ledger's own institution. */
  public boolean isInside() {
    return post.siblings.include(number());
  }

  /** A card of 0.4.0 shows a sibling only by its door, which opens a moment after it is added. */
  public boolean mayBeInside() {
    return isInside()
        || (post.doorsMillis != Timers.NEVER
            && contact().circuit == null
            && !contact().keys.hasADoorOpen());
  }

  /** The newest that it is known to have too, or null once all its cards are revoked. */
  void setKey(@Nullable PairKey key) {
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

  /** The level that its last note bore. */
  public int level() {
    return (int) get(LEVEL);
  }

  void setLevel(int level) {
    set(LEVEL, level);
  }

  /**
   * Keeps the array, of up to {@link #BODY_BYTES}, and delivers it once and in order.
   *
   * @return false if it is revoked, or has too many waiting. The listener hears when to try again
   */
  public boolean send(byte[] body) {
    Invariant.check(body.length <= BODY_BYTES, "a body does not fit in a note");
    return isLive() && post.openConduit(number()).send(body);
  }

  /** How many bodies it has yet to acknowledge. */
  public int queued() {
    Conduit channel = post.conduit(number());
    return channel == null ? 0 : channel.queued();
  }

  /** About how many bodies it has queued for this ledger. It has boxes for as many as wait. */
  public int theirQueue() {
    Conduit channel = post.conduit(number());
    int backlog = channel == null ? 0 : channel.theirBacklog();
    return 2 * backlog;
  }

  /** How many it has acknowledged in this epoch. The count wraps around. */
  public int acknowledged() {
    Conduit channel = post.conduit(number());
    return channel == null ? 0 : channel.acknowledged();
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
    return guess(getSecret(weSell ? OUTWARD : INWARD), terms);
  }

  /** What it may have been under any pair of cards, with today's first. */
  public Stream<Secret> guesses(boolean weSell, MatchTerms terms) {
    return Stream.concat(
            Stream.of(getSecret(weSell ? OUTWARD : INWARD)),
            contact().keys.all().map(key -> weSell ? key.outward() : key.inward()))
        .distinct()
        .map(key -> guess(key, terms));
  }

  private Secret guess(Secret key, MatchTerms terms) {
    terms.writeShared(post.ciphers.begin(key, Ciphers.Purpose.GUESS));
    return post.ciphers.finish();
  }

  /** Throws {@link MalformedException} if no key opens it. */
  Letter open(Message.Note note) {
    ByteReader text = isLive() ? post.ciphers.open(inwardKey(), note) : null;
    return Letter.read(text != null ? text : contact().keys.open(note));
  }
}
