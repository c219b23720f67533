package org.tidewater.replica.kept;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.config.Rules;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.answer.KeeperStatus.Obstacle;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.Sealer;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.KeptRun;
import org.tidewater.replica.wire.Route;

/** One replica's way to its ledger's keeper. It seals all that goes there, bound to its place. */
public final class KeeperLine {
  /** What a sealed array is, so that none can pass for another. */
  private enum Use {
    LABEL,
    ENTRY,
    PART,
    CONTENTS
  }

  /**
   * The rules that wrote a base, and the last Stop before it. It begins the base's contents in
   * every release, since a run goes on across a switch.
   */
  private record Origin(long rules, Command.@Nullable Stop stop) {
    static Origin read(ByteReader in) {
      return new Origin(in.readLong(), in.readNullable(Command.Stop::read));
    }
  }

  /** An older reading of the keeper's clock is dropped, since that may have been put right. */
  private static final int TIME_FRESH_MILLIS = 3_000;

  private final Route route;
  private final IntFunction<Route> routeAs;
  private final Map<Integer, Route> forLeaders = new HashMap<>();
  private final Sealer sealer;
  private final Rules rules;
  private final RandomGenerator random;
  private final BaseQuota bases;
  private Supplier<Command.@Nullable Stop> lastStop = () -> null;
  private boolean baseIsEarlier;
  private long timeOffsetMillis;
  private long timeFreshUntilMillis;

  /** {@code routeAs} makes a route to the keeper on which frames give that sender's number. */
  public KeeperLine(
      int self,
      IntFunction<Route> routeAs,
      Sealer sealer,
      Rules rules,
      RandomGenerator random,
      BaseQuota bases) {
    this.bases = bases;
    this.route = routeAs.apply(self);
    this.routeAs = routeAs;
    this.sealer = sealer;
    this.rules = rules;
    this.random = random;
  }

  void send(KeeperFrame.Request request) {
    route.send(0, request);
  }

  void passOn(int leader, KeeperFrame.Append append) {
    forLeaders
        .computeIfAbsent(KeeperFrame.Append.FOR_LEADER + leader, routeAs::apply)
        .send(0, append);
  }

  BaseQuota bases() {
    return bases;
  }

  public void askTime() {
    send(new KeeperFrame.Survey(nonce()));
  }

  public void hearTime(long wallMillis, long nowMillis) {
    timeOffsetMillis = wallMillis - nowMillis;
    timeFreshUntilMillis = nowMillis + TIME_FRESH_MILLIS;
  }

  /** The keeper's clock has reached at least this, if it has answered lately. */
  public OptionalLong timeMillis(long nowMillis) {
    return nowMillis < timeFreshUntilMillis
        ? OptionalLong.of(nowMillis + timeOffsetMillis)
        : OptionalLong.empty();
  }

  public long mask(long input) {
    return sealer.mask(input);
  }

  long nonce() {
    return random.nextLong();
  }

  byte[] label(CoverTag run) {
    byte[] stamp = new ByteWriter().writeLong(rules.stamp()).toArray();
    return sealer.seal(context(Use.LABEL, run.bits(), 0), stamp);
  }

  /** Why this replica could not read that run, or null. */
  @Nullable Obstacle obstacleTo(KeptRun run) {
    Optional<byte[]> stamp = sealer.open(context(Use.LABEL, run.tag().bits(), 0), run.label());
    if (stamp.isEmpty()) {
      return Obstacle.WRONG_KEY;
    }
    Origin origin = originOf(run);
    long written = origin != null ? origin.rules() : new ByteReader(stamp.get()).readLong();
    Command.Stop passed = lastStop.get();
    // Books that are past a Stop need no entry from before it.
    boolean isPassed = passed != null && passed.from() == written && passed.to() == rules.stamp();
    return written == rules.stamp() || isPassed ? null : Obstacle.OTHER_RULES;
  }

  /** Whether this release can apply the entries that follow that run's base. */
  boolean isOfOwnRules(KeptRun run) {
    Origin origin = originOf(run);
    return origin != null && origin.rules() == rules.stamp();
  }

  /** Lets it see the last Stop that the replica has applied. */
  public void follow(Supplier<Command.@Nullable Stop> applied) {
    lastStop = applied;
  }

  private @Nullable Origin originOf(KeptRun run) {
    KeptRun.Base base = run.base();
    return base == null
        ? null
        : sealer
            .open(context(base.position()), base.contents())
            .map(plain -> Origin.read(new ByteReader(plain)))
            .orElse(null);
  }

  /** The Stop that began the rules of that run's base, or null. */
  public Command.@Nullable Stop stopBefore(KeptRun run) {
    Origin origin = originOf(run);
    return origin != null && origin.stop() != null && origin.stop().to() == origin.rules()
        ? origin.stop()
        : null;
  }

  /** Hears whose base the leader is going on from, or null once it has sent its own. */
  void adopted(@Nullable KeptRun run) {
    Origin origin = run == null ? null : originOf(run);
    baseIsEarlier = origin != null && origin.rules() != rules.stamp();
  }

  /** Whether a restore would have to begin under the rules before these. */
  public boolean isBaseEarlier() {
    return baseIsEarlier;
  }

  EntryRun seal(EntryRun run) {
    List<Entry> sealed = new ArrayList<>(run.entries().size());
    for (Entry entry : run.entries()) {
      sealed.add(new Entry(entry.term(), entry.index(), sealer.seal(context(entry), entry.body())));
    }
    return new EntryRun(run.previous(), sealed);
  }

  /** Like the other ways to open, it throws {@link MalformedException} for damage. */
  EntryRun open(EntryRun run) {
    List<Entry> plain = new ArrayList<>(run.entries().size());
    for (Entry entry : run.entries()) {
      plain.add(new Entry(entry.term(), entry.index(), open(context(entry), entry.body())));
    }
    return new EntryRun(run.previous(), plain);
  }

  byte[] sealPart(long bundle, int part, byte[] plain) {
    return sealer.seal(context(Use.PART, bundle, part), plain);
  }

  byte[] openPart(long bundle, int part, byte[] sealed) {
    return open(context(Use.PART, bundle, part), sealed);
  }

  KeptRun.Base seal(Position position, BaseContents contents) {
    ByteWriter out = new ByteWriter().writeLong(rules.stamp());
    out.writeNullable(lastStop.get(), Command.Stop::write).writeBytes(contents.toBytes());
    return new KeptRun.Base(
        position, contents.bundles(), sealer.seal(context(position), out.toArray()));
  }

  BaseContents open(KeptRun.Base base) {
    ByteReader in = new ByteReader(open(context(base.position()), base.contents()));
    var _ = Origin.read(in);
    return new ByteReader(in.readBytes()).read(BaseContents::read);
  }

  private static byte[] context(Position base) {
    return context(Use.CONTENTS, base.index(), base.term());
  }

  private byte[] open(byte[] context, byte[] sealed) {
    return sealer
        .open(context, sealed)
        .orElseThrow(() -> new MalformedException("its seal is broken"));
  }

  private static byte[] context(Entry entry) {
    return context(Use.ENTRY, entry.index(), entry.term());
  }

  private static byte[] context(Use use, long first, int second) {
    return new ByteWriter(16).writeEnum(use).writeLong(first).writeInt(second).toArray();
  }
}
