package org.tidewater.ledger.posting;

import static org.tidewater.ledger.posting.LineFormat.SLOTS;

import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.Postable;
import org.tidewater.ledger.book.Trails;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Words;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.ledger.tape.Tape;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Appends lines to a tape, in the {@link LineFormat}. */
final class LineWriter {
  static final long NONE = -1;

  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  // A slot of accounts is its account's id plus one, and then these, from its last postings.
  private static final int ACCOUNT = 0;
  private static final int CHILD_POSITION = 1;
  private static final int ASSET = 2;
  private static final int BALANCE = 3;

  private final Book book;
  private final Tape tape;
  private final boolean booksBothLegs;
  private final Words parentPositions = new Words(2);

  /** Empty until wanted, as is the next. */
  private Slots accounts = new Slots(0);

  private final Words assets = new Words(0);
  private long sequence;
  private long timeMillis;
  private @Nullable ClientId client;

  /** The hash of the last proof. */
  private final Slots proven = new Slots(1);

  /** Null until wanted, and always at a ledger that is in one tree. */
  private @Nullable RecentProofs recent;

  /** What lies before it was written by an earlier release, or is the journal's very beginning. */
  private int firstStretch = 1;

  private int stretch;
  private long nextStretchAt;

  // As in a Stretch.
  private long checkpoint = NONE;
  private @Nullable AccountPath carried;

  LineWriter(Book book, Tape tape, boolean booksBothLegs) {
    this.booksBothLegs = booksBothLegs;
    this.book = book;
    this.tape = tape;
    findStretch();
  }

  void post(long nowMillis, Postable account, Asset asset, long amount, long balance, Cause cause) {
    makeSlots();
    int accountSlot = slotOf(account.pathHash());
    long owner = account.id() + 1L;
    boolean known = accounts.get(accountSlot, ACCOUNT) == owner;
    long lastPosition = known ? accounts.get(accountSlot, CHILD_POSITION) : 0;
    // A balance that does not add up is spelt out, so an audit still finds it.
    boolean continued =
        known
            && accounts.get(accountSlot, ASSET) == asset.packed()
            && accounts.get(accountSlot, BALANCE) + amount == balance;
    long position = cause.childPosition() == 0 ? lastPosition : cause.childPosition();
    accounts.set(accountSlot, owner, position, asset.packed(), balance);
    boolean newAsset = !continued && assets.get(slotOf(asset.packed())) != asset.packed();
    int flags = flags(nowMillis, amount, cause);
    int news =
        news(cause) | (known ? 0 : LineFormat.NEW_ACCOUNT) | (newAsset ? LineFormat.NEW_ASSET : 0);
    ByteWriter line = tape.begin();
    line.writeByte(flags | (continued ? LineFormat.CONTINUED : LineFormat.POSTING)).writeByte(news);
    writeTime(nowMillis, line);
    line.writeByte(accountSlot);
    if (!known) {
      writeAccount(account, line);
    }
    if (!continued) {
      writeAsset(asset, newAsset, line);
    }
    Compact.writeNumber(Math.abs(amount), line);
    if (!continued) {
      Compact.writeNumber(balance, line);
    }
    if (cause.parentPosition() != 0) {
      int tree = LineFormat.treeOf(asset);
      Compact.writeNear(cause.parentPosition(), parentPositions.get(tree), line);
      parentPositions.set(tree, cause.parentPosition());
    }
    if (cause.childPosition() != 0) {
      Compact.writeNear(position, lastPosition, line);
    }
    writeProof(cause.proof(), flags, line);
    writeOrigin(cause, news, line);
    if (cause.receipt() != null) {
      cause.receipt().write(nowMillis, line);
    }
    sequence++;
    append(line);
  }

  long touch(HashLock hash) {
    return recent == null ? 0 : recent.touch(hash);
  }

  private void writeTime(long nowMillis, ByteWriter line) {
    if (nowMillis != timeMillis) {
      Compact.writeNumber(nowMillis - timeMillis, line);
      timeMillis = nowMillis;
    }
  }

  private void writeAccount(Postable account, ByteWriter line) {
    account.writePath(line);
    if (hasTrails()) {
      writeLink(account.extendPostings(stretch), line);
    }
  }

  /** A plain instruction takes four bytes and its reference. */
  void record(long nowMillis, Action action) {
    ClientId own = action.client();
    boolean spelt =
        own == null || !own.value().equals(action.actor().name()) || !action.detail().isEmpty();
    boolean otherClient = own != null && !own.equals(client);
    ByteWriter line = tape.begin();
    line.writeByte(
        LineFormat.ACTION
            | (nowMillis == timeMillis ? 0 : LineFormat.LATER)
            | (action.actor().fromFile() ? LineFormat.FROM_FILE : 0)
            | (own == null ? 0 : LineFormat.HAS_CLIENT)
            | (otherClient ? LineFormat.OTHER_CLIENT : 0)
            | (spelt ? LineFormat.SPELT_OUT : 0));
    writeTime(nowMillis, line);
    if (own != null && otherClient) {
      client = own;
      Compact.writeText(own.value(), line);
    }
    Compact.writeText(action.subject(), line.writeEnum(action.verb()));
    if (spelt) {
      Compact.writeText(action.actor().name(), line);
      Compact.writeText(action.detail(), line);
    }
    append(line);
  }

  private int flags(long nowMillis, long amount, Cause cause) {
    return (nowMillis == timeMillis ? 0 : LineFormat.LATER)
        | (amount < 0 ? LineFormat.DEBIT : 0)
        | (cause.origin() == null ? 0 : LineFormat.HAS_ORIGIN)
        | (cause.proof() == null ? 0 : flagsOf(cause.proof().hash()));
  }

  private int flagsOf(HashLock hash) {
    if (proven.has(0, hash)) {
      return LineFormat.SAME_PROOF;
    }
    return recent != null && recent.has(hash) ? LineFormat.RECENT_PROOF : LineFormat.NEW_PROOF;
  }

  @SuppressWarnings("EnumOrdinal") // Kinds are only ever appended.
  private int news(Cause cause) {
    Cause.Origin origin = cause.origin();
    return cause.kind().ordinal()
        | (origin == null || origin.client().equals(client) ? 0 : LineFormat.NEW_CLIENT)
        | (cause.parentPosition() == 0 ? 0 : LineFormat.HAS_PARENT)
        | (cause.childPosition() == 0 ? 0 : LineFormat.HAS_CHILD);
  }

  private void writeAsset(Asset asset, boolean isNew, ByteWriter line) {
    line.writeByte(slotOf(asset.packed()));
    if (isNew) {
      assets.set(slotOf(asset.packed()), asset.packed());
      asset.write(line);
    }
  }

  private void writeProof(Cause.@Nullable Proof proof, int flags, ByteWriter line) {
    if (proof == null || (flags & LineFormat.NEW_PROOF) == 0) {
      return;
    }
    HashLock hash = proof.hash();
    proven.set(0, hash);
    line.writeByte(LineFormat.slotOf(hash));
    if ((flags & LineFormat.SAME_PROOF) == 0) {
      proof.secret().write(line);
      if (booksBothLegs) {
        recent().add(hash);
      }
    }
  }

  private RecentProofs recent() {
    if (recent == null) {
      recent = new RecentProofs();
    }
    return recent;
  }

  private void writeOrigin(Cause cause, int news, ByteWriter line) {
    Cause.Origin origin = cause.origin();
    if (origin != null) {
      if ((news & LineFormat.NEW_CLIENT) != 0) {
        client = origin.client();
        Compact.writeText(client.value(), line);
      }
      byte[] reference = origin.reference().value().getBytes(StandardCharsets.UTF_8);
      boolean repeated =
          recent != null
              && cause.proof() != null
              && recent.repeats(cause.proof().hash(), reference);
      int length = repeated ? 0 : reference.length;
      Compact.writeNumber(length, line);
      line.writeRaw(reference, 0, length);
      origin.writeRest(line);
    }
  }

  /** Not salted, since every replica must write the same. A collision costs only a few bytes. */
  private static int slotOf(long key) {
    return (int) ((key * GOLDEN_RATIO) >>> (Long.SIZE - Byte.SIZE));
  }

  private void makeSlots() {
    if (assets.length() == 0) {
      accounts = new Slots(SLOTS);
      assets.growTo(SLOTS);
    }
  }

  private boolean hasTrails() {
    return stretch >= firstStretch;
  }

  private void writeLink(int earlier, ByteWriter line) {
    Compact.writeNumber(earlier == 0 ? 0 : stretch - earlier + 1, line);
  }

  private void forgetSlots() {
    parentPositions.clear();
    accounts.clear();
    assets.clear();
    client = null;
    proven.clear();
    recent = null;
  }

  /** The address of the checkpoint that is being written, or {@link #NONE}. */
  long checkpoint() {
    return checkpoint;
  }

  /** The last account that it has. */
  @Nullable AccountPath carried() {
    return carried;
  }

  void beginCheckpoint() {
    checkpoint = tape.end();
    forgetSlots();
    ByteWriter line = tape.begin();
    if (hasTrails()) {
      line.writeByte(LineFormat.BEGUN_IN_STRETCH).writeInt(stretch);
    } else {
      line.writeByte(LineFormat.BEGUN);
    }
    line.writeLong(sequence).writeLong(timeMillis);
    append(line);
  }

  /** States all of an account's balances, and returns how many it has. */
  int carry(Account account) {
    carried = account.path();
    account.forEachBalance((asset, balance) -> carry(account, asset, balance));
    int balances = account.balanceCount();
    int trailEnd = account.trailEnd(Trails.Kind.POSTINGS);
    if (balances == 0 && trailEnd > Stretch.at(tape.start(), tape.pageBytes())) {
      ByteWriter line = tape.begin().writeByte(LineFormat.EMPTY);
      account.writePath(line);
      writeLink(trailEnd, line);
      append(line);
    }
    return balances;
  }

  void carry(Account account, Asset asset, long balance) {
    ByteWriter line = tape.begin().writeByte(LineFormat.CARRIED);
    account.writePath(line);
    asset.write(line);
    Compact.writeNumber(balance, line);
    if (hasTrails()) {
      writeLink(account.trailEnd(Trails.Kind.POSTINGS), line);
    }
    append(line);
  }

  void carriedThrough(AccountPath account) {
    ByteWriter line = tape.begin().writeByte(LineFormat.THROUGH);
    Compact.writeText(account.value(), line);
    append(line);
  }

  void endCheckpoint() {
    checkpoint = NONE;
    carried = null;
    append(tape.begin().writeByte(LineFormat.ENDED));
  }

  private void append(ByteWriter line) {
    tape.finish(line);
    if (tape.end() >= nextStretchAt) {
      beginStretch();
    }
  }

  private void beginStretch() {
    findStretch();
    forgetSlots();
    ByteWriter line = tape.begin().writeByte(LineFormat.STRETCH);
    new Stretch(stretch, sequence, timeMillis, checkpoint, carried).write(line);
    append(line);
  }

  private void findStretch() {
    stretch = Stretch.at(tape.end(), tape.pageBytes());
    nextStretchAt = (stretch + 1L) * Stretch.bytes(tape.pageBytes());
  }

  int firstStretch() {
    return firstStretch;
  }

  /** Books of an earlier release lack it, so their stretches begin with the next. */
  Section stretches() {
    return Section.flat(
        "stretches", out -> out.writeInt(firstStretch), in -> firstStretch = in.readInt());
  }

  void writeCheckpoint(ByteWriter out) {
    out.writeLong(checkpoint).writeNullable(carried, AccountPath::write);
  }

  void restoreCheckpoint(ByteReader in) {
    checkpoint = in.readLong();
    carried = in.readNullable(AccountPath::read);
  }

  void write(ByteWriter out) {
    out.writeLong(sequence).writeLong(timeMillis).writeNullable(proven.hash(0), HashLock::write);
    out.writeNullable(client, ClientId::write).writeNullable(recent, RecentProofs::write);
    out.writeLong(parentPositions.get(0)).writeLong(parentPositions.get(1));
    out.writeList(
        IntStream.range(0, accounts.count())
            .filter(slot -> accounts.get(slot, ACCOUNT) != 0)
            .boxed()
            .toList(),
        (slot, to) -> {
          book.account((int) accounts.get(slot, ACCOUNT) - 1).path().write(to);
          for (int word = CHILD_POSITION; word <= BALANCE; word++) {
            Compact.writeNumber(accounts.get(slot, word), to);
          }
        });
    out.writeList(
        IntStream.range(0, assets.length())
            .mapToLong(assets::get)
            .filter(packed -> packed != 0)
            .mapToObj(Asset::new)
            .toList(),
        Asset::write);
  }

  void restore(ByteReader in) {
    findStretch();
    firstStretch = stretch + 1;
    sequence = in.readLong();
    timeMillis = in.readLong();
    HashLock last = in.readNullable(HashLock::read);
    if (last != null) {
      proven.set(0, last);
    }
    client = in.readNullable(ClientId::read);
    recent = in.readNullable(RecentProofs::read);
    parentPositions.set(0, in.readLong());
    parentPositions.set(1, in.readLong());
    for (int left = in.readCount(); left > 0; left--) {
      makeSlots();
      Account account = book.get(AccountPath.read(in));
      accounts.set(
          slotOf(account.pathHash()),
          account.id() + 1L,
          Compact.readNumber(in),
          Compact.readNumber(in),
          Compact.readNumber(in));
    }
    in.readList(Asset::read).forEach(asset -> assets.set(slotOf(asset.packed()), asset.packed()));
  }
}
