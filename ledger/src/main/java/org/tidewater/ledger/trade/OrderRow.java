package org.tidewater.ledger.trade;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.StoredOrder;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.Abridgement;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.link.Route;
import org.tidewater.ledger.liquidity.Allocator;
import org.tidewater.ledger.liquidity.Claimant;
import org.tidewater.ledger.table.RowLayout;
import org.tidewater.ledger.table.RowLayout.Field;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteWriter;

/** The part of a {@link PartyRow} that its instruction gave it. */
abstract sealed class OrderRow extends Claimant permits DatedRow {
  /** One leg. A transfer's missing one has no units, and a block's accounts are in its details. */
  private record LegFields(Field asset, Field units, Field account, Field block) {
    static LegFields next() {
      return new LegFields(LAYOUT.word(), LAYOUT.word(), LAYOUT.bits(32), LAYOUT.flag());
    }
  }

  private static final RowLayout LAYOUT = new RowLayout(CLAIM_WORDS);
  private static final RowLayout.Wide HASH = LAYOUT.wide();
  private static final RowLayout.Wide SECRET = LAYOUT.wide();

  /** A buyer has no secret, so its tag takes that place. */
  private static final Field TAG = SECRET.firstWord();

  private static final Field NUMBER = LAYOUT.word();
  private static final Field NOT_BEFORE = LAYOUT.word();
  private static final Field DEADLINE = LAYOUT.moment();
  private static final Field STEPS_UP = LAYOUT.bits(3);
  private static final Field HOLDS_SECRET = LAYOUT.flag();
  private static final LegFields GIVES = LegFields.next();
  private static final LegFields GETS = LegFields.next();
  private static final Field WEIGHT = LAYOUT.bits(16);
  private static final Field SCALED_FOR = LAYOUT.bits(31);
  private static final Field REFERENCE_DIGEST = LAYOUT.word();
  private static final Field ARCHIVE_KEY = LAYOUT.word();

  static final int WORDS = LAYOUT.words();

  private final Rows<PartyDetails> rows;

  /** Its last posting and its outcome both want it. */
  private @Nullable Reference reference;

  OrderRow(Rows<PartyDetails> rows, int slot) {
    super(rows, slot);
    this.rows = rows;
  }

  void fill(long number, ClientId client, Command.Instruct request, Book book, ByteWriter scratch) {
    Order.Settle order = (Order.Settle) request.order();
    set(NUMBER, number);

    set(STEPS_UP, order.scope().stepsUp() + 1);

    set(WEIGHT, order.weight());

    set(HOLDS_SECRET, order.holdsSecret());
    if (order.holdsSecret()) {
      set(SECRET, requireNonNull(request.secret()));
    } else if (order.mayBid()) {
      set(TAG, request.tag().bits());
    }
    rows.attach(
        slot(),
        PartyDetails.of(
            Cause.Origin.of(client, request.reference(), order),
            StoredOrder.encode(request.reference(), order, request.logged(), scratch),
            fill(GIVES, order.gives(), book),
            fill(GETS, order.gets(), book)));
  }

  /** Only {@link PartyTable} calls it, which finds a party by its hash. */
  void setHash(HashLock hash) {
    set(HASH, hash);
  }

  void setSecret(Secret secret) {
    if (holdsSecret()) {
      set(SECRET, secret);
    }
  }

  void setTimes(long notBeforeMillis, Deadline deadline) {
    set(NOT_BEFORE, notBeforeMillis);
    set(DEADLINE, deadline.epochMillis());
  }

  void setGives(Split split, Book book) {
    replace(details().giving(fill(GIVES, split, book)));
  }

  /** Whether its decimals are known to be right while so many are listed. It only saves looking. */
  boolean isScaledFor(int instruments) {
    return get(SCALED_FOR) == instruments;
  }

  void noteScaledFor(int instruments) {
    set(SCALED_FOR, instruments);
  }

  /** Takes an order that differs only in its securities' decimals. */
  void rescale(Order.Settle order, Book book) {
    boolean delivers = order.side() == Side.DELIVER;
    ResolvedLeg block = fill(delivers ? GIVES : GETS, order.securities(), book);
    PartyDetails old = details();
    replace(
        PartyDetails.of(
                origin(),
                StoredOrder.encode(reference(), order, new ByteWriter()),
                delivers ? block : old.gives(),
                delivers ? old.gets() : block)
            .with(old.hold())
            .after(old.earlier()));
  }

  /** Returns the stake if it is too large for the row. */
  private @Nullable ResolvedLeg fill(LegFields leg, @Nullable Split split, Book book) {
    if (split == null) {
      return null;
    }
    ResolvedLeg stake = book.resolve(split);
    set(leg.asset(), split.asset().packed());
    set(leg.units(), split.units());
    set(leg.account(), stake.account(0).id());
    set(leg.block(), stake.shares() > 1);
    return is(leg.block()) ? stake : null;
  }

  @Override
  public long number() {
    return get(NUMBER);
  }

  PartyDetails details() {
    return rows.attached(slot());
  }

  void replace(PartyDetails details) {
    rows.attach(slot(), details);
  }

  ClientId client() {
    return details().client();
  }

  Reference reference() {
    reference = reference != null ? reference : details().reference();
    return reference;
  }

  /** Under which {@link PartyTable} has it. */
  long referenceDigest() {
    return get(REFERENCE_DIGEST);
  }

  void setReferenceDigest(long digest) {
    set(REFERENCE_DIGEST, digest);
  }

  /** Only for looking ahead, so a restore leaves it out. */
  long archiveKey() {
    return get(ARCHIVE_KEY);
  }

  void setArchiveKey(long key) {
    set(ARCHIVE_KEY, key);
  }

  /** Decodes it, so it is not for a trade's usual path. */
  Order.Settle order() {
    return order(Abridgement.NONE);
  }

  Order.Settle order(Abridgement abridgement) {
    return StoredOrder.order(details().stored(), hash(), abridgement);
  }

  Cause.Origin origin() {
    return new Cause.Origin(client(), reference(), details().sharedDepth());
  }

  HashLock hash() {
    return getHash(HASH);
  }

  boolean plays(HashLock hash, boolean holdsSecret) {
    return holdsSecret() == holdsSecret && holds(HASH, hash);
  }

  /** Unique here, and almost always in the same order as its counterparty's. It has 59 bits. */
  long sharedRank() {
    return ((hash().word0() >>> 37) << Integer.SIZE) | Integer.toUnsignedLong((int) number());
  }

  boolean holdsSecret() {
    return is(HOLDS_SECRET);
  }

  Secret secret() {
    return getSecret(SECRET);
  }

  /**
   * Its row, objects, indexes and dues, and a place in a line. A block has objects for each share,
   * and terms so long that the collector may round them up to twice their size.
   */
  int heapBytes() {
    return 1_400 + 1_150 * (weight() - 1) + 3 * details().storedBytes();
  }

  /** What it takes besides to keep its funds from lower priorities. */
  int claimBytes(int priority) {
    if (priority == 0 || !has(Direction.OUT)) {
      return 0;
    }
    ResolvedLeg block = details().gives();
    return Allocator.claimBytes(block == null ? 1 : block.shares());
  }

  /** A buyer's, until it has made its one bid. */
  Tag tag() {
    return holdsSecret() ? Tag.NONE : new Tag(get(TAG));
  }

  void dropTag() {
    if (!holdsSecret()) {
      set(TAG, 0);
    }
  }

  int weight() {
    return (int) get(WEIGHT);
  }

  @Override
  public Scope scope() {
    return is(STEPS_UP) ? new Scope((int) get(STEPS_UP) - 1) : Scope.NETWORK;
  }

  @Override
  public Deadline deadline() {
    return new Deadline(get(DEADLINE));
  }

  long notBeforeMillis() {
    return get(NOT_BEFORE);
  }

  /** Each branch names a constant, which the compiler turns into an offset. */
  private long get(Direction direction, Field given, Field got) {
    return direction == Direction.OUT ? get(given) : get(got);
  }

  long units(Direction direction) {
    return get(direction, GIVES.units(), GETS.units());
  }

  /** A transfer has only one leg. */
  boolean has(Direction direction) {
    return units(direction) != 0;
  }

  Kind kind() {
    return has(Direction.OUT) && has(Direction.IN) ? Kind.TRADE : Kind.TRANSFER;
  }

  Route route() {
    return kind() == Kind.TRADE
        ? Route.TRADE
        : Route.ofTransferIn(tree(has(Direction.OUT) ? Direction.OUT : Direction.IN));
  }

  int firstAccount(Direction direction) {
    return (int) get(direction, GIVES.account(), GETS.account());
  }

  Asset asset(Direction direction) {
    return new Asset(get(direction, GIVES.asset(), GETS.asset()));
  }

  Tree tree(Direction direction) {
    return asset(direction).tree();
  }

  /** All that leaves the ledger about one of its legs. */
  Terms terms(Direction direction) {
    Leg leg = new Leg(asset(direction), new Amount(units(direction)));
    return new Terms(kind(), scope(), leg, deadline());
  }

  @Override
  public boolean pays() {
    return has(Direction.OUT);
  }

  @Override
  public Leg leg() {
    return terms(Direction.OUT).leg();
  }

  @Override
  public ResolvedLeg stake(Book book) {
    return stake(Direction.OUT, book);
  }

  @Override
  public @Nullable ResolvedLeg proceeds(Book book) {
    return has(Direction.IN) ? stake(Direction.IN, book) : null;
  }

  ResolvedLeg stake(Direction direction, Book book) {
    if (get(direction, GIVES.block(), GETS.block()) != 0) {
      return requireNonNull(direction == Direction.OUT ? details().gives() : details().gets());
    }
    return ResolvedLeg.of(
        book.account(firstAccount(direction)), asset(direction), units(direction));
  }

  Direction directionOf(Leg leg) {
    return has(Direction.OUT) && get(GIVES.asset()) == leg.asset().packed()
        ? Direction.OUT
        : Direction.IN;
  }
}
