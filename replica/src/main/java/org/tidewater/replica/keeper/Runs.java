package org.tidewater.replica.keeper;

import java.io.IOException;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.Clock;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.KeeperFrame.Verdict;
import org.tidewater.replica.wire.KeptRun;

/**
 * What a keeper has of one ledger: the last run whose turn was granted, and perhaps a later one.
 * The first is kept until the second has a base and is named in its place.
 */
final class Runs {
  /** A group that is loading a run asks more often than this, and then soon takes its turn. */
  private static final int TAKING_MILLIS = 10_000;

  private final Locker locker;
  private final Clock clock;
  private final Observer observer;
  private final Register register;
  private final Patrol patrol;
  private @Nullable Run named;
  private @Nullable Run opened;
  private boolean damaged;
  private long takingUntilMillis;

  Runs(Locker locker, Clock clock, Observer observer) throws IOException {
    this.clock = clock;
    this.locker = locker;
    this.observer = observer;
    register = new Register(locker);
    patrol = new Patrol(locker);
    Register.Found found = register.recover(observer);
    named = found.named();
    opened = found.opened();
    damaged = found.damaged();
    if (named != null && named.account().status() == KeptRun.Status.BROKEN) {
      observer.warn(locker.ledger() + ": its run was not closed, so its end may be missing");
    } else if (named != null && named.isDamaged()) {
      observer.warn(locker.ledger() + ": its run has been damaged since it was closed");
    }
  }

  /** Null if it has nothing to say. */
  KeeperFrame.@Nullable Reply answer(KeeperFrame.Request request) throws IOException {
    long nowMillis = clock.monotonicMillis();
    return switch (request) {
      case KeeperFrame.Survey(long nonce) -> holdings(nonce);
      case KeeperFrame.Close close -> close(close, nowMillis);
      case KeeperFrame.Open open -> open(open, nowMillis);
      case KeeperFrame.Append append -> append(append, nowMillis);
      case KeeperFrame.Put put -> put(put);
      case KeeperFrame.Rebase rebase -> rebase(rebase);
      case KeeperFrame.ReadPart(long nonce, CoverTag tag, long bundle, int part) ->
          read(
              nonce,
              tag,
              nowMillis,
              run -> new KeeperFrame.Part(nonce, run.chain().part(bundle, part)));
      case KeeperFrame.ReadEntries(long nonce, CoverTag tag, Position after) ->
          read(nonce, tag, nowMillis, run -> run.read(nonce, after));
    };
  }

  /** Checks a little more of the run that covers the ledger. */
  void patrol() throws IOException {
    Run run = named;
    if (run == null || !run.isOpen()) {
      return;
    }
    try {
      patrol.step(run.chain());
    } catch (IOException e) {
      observer.warn(
          locker.ledger() + ": its run is damaged, and must be sent again: " + e.getMessage());
      run.abandon();
      register.save(named, opened);
    }
  }

  private Stream<Run> both() {
    return Stream.of(named, opened).filter(Objects::nonNull);
  }

  private @Nullable Run find(CoverTag tag) {
    if (named != null && named.tag().equals(tag)) {
      return named;
    }
    return opened != null && opened.tag().equals(tag) ? opened : null;
  }

  private KeeperFrame.Holdings holdings(long nonce) {
    return new KeeperFrame.Holdings(
        nonce,
        named == null ? null : named.account(),
        opened == null ? null : opened.account(),
        damaged,
        clock.wallMillis());
  }

  private KeeperFrame.Holdings close(KeeperFrame.Close close, long nowMillis) throws IOException {
    Run run = find(close.run());
    if (run != null) {
      if (close.takes() && run.take()) {
        takingUntilMillis = nowMillis + TAKING_MILLIS;
        observer.notice(locker.ledger() + ": replicas that lack its run are taking it");
      }
      closeAll(); // The asker's disks may hold the turn for a run that is yet to be named.
    }
    return holdings(close.nonce());
  }

  void closeAll() throws IOException {
    for (Run run : both().toList()) {
      run.close();
    }
    if (named != null || opened != null) {
      register.save(named, opened);
    }
  }

  private KeeperFrame.Kept open(KeeperFrame.Open open, long nowMillis) throws IOException {
    Run newest = opened != null ? opened : named;
    if (find(open.run()) == null
        && open.after().equals(newest == null ? CoverTag.NONE : newest.tag())
        && !locker.vault().isFull()) {
      if (open.continues() && (newest == null || !newest.canBeContinuedFrom(open.from()))) {
        return new KeeperFrame.Kept(open.run(), open.term(), 0, Verdict.NEEDS_BASE, 0, 0, false, 0);
      }
      closeAll();
      Chain chain =
          open.continues() && newest != null
              ? newest.chain()
              : new Chain(locker, open.run().bits(), open.from());
      opened = new Run(locker, open.run(), open.label(), open.term(), chain);
      saveAndSweep();
    }
    return append(
        new KeeperFrame.Append(
            open.run(),
            open.term(),
            EntryRun.emptyAfter(open.from()),
            open.from().index(),
            false,
            0),
        nowMillis);
  }

  private KeeperFrame.Kept append(KeeperFrame.Append append, long nowMillis) throws IOException {
    Run run = find(append.run());
    Verdict verdict;
    if (run != null && run.isTaken() && nowMillis < takingUntilMillis) {
      verdict = Verdict.TAKEN;
    } else if (locker.vault().isFull()) {
      verdict = Verdict.FULL;
    } else if (run == null || !run.follows(append.term())) {
      verdict = Verdict.SHUT;
    } else {
      verdict = run.append(append.entries(), append.committed()) ? Verdict.HELD : Verdict.GAP;
      if (verdict == Verdict.HELD && append.names()) {
        name(run);
      }
    }
    return new KeeperFrame.Kept(
        append.run(),
        append.term(),
        append.round(),
        verdict,
        verdict == Verdict.HELD ? append.entries().last().index() : 0,
        run == null ? 0 : run.committedIndex(),
        run != null && run.equals(named),
        run == null ? 0 : run.chain().sinceBaseBytes());
  }

  private void name(Run run) throws IOException {
    if (run.equals(opened) && run.chain().base() != null) {
      named = run;
      opened = null;
      damaged = false;
      saveAndSweep();
      locker.fence();
      observer.notice(locker.ledger() + ": covered, from entry " + run.committedIndex());
    }
  }

  private KeeperFrame.@Nullable Stored put(KeeperFrame.Put put) throws IOException {
    Run run = find(put.run());
    if (run == null || !run.follows(put.term()) || locker.vault().isFull()) {
      return null;
    }
    int parts = run.chain().put(put.bundle(), put.part(), put.bytes());
    return new KeeperFrame.Stored(put.bundle(), parts, false);
  }

  private KeeperFrame.@Nullable Stored rebase(KeeperFrame.Rebase rebase) throws IOException {
    Run run = find(rebase.run());
    // The named run's base must stay, while a run that shares it may yet come to nothing.
    if (run == null
        || !run.follows(rebase.term())
        || (!run.equals(named) && named != null && named.chain().id() == run.chain().id())) {
      return null;
    }
    if (!run.chain().rebase(rebase.base())) {
      // A sweep takes the parts of a base that is still arriving.
      KeptRun.Bundle held = run.chain().firstPartial(rebase.base());
      return held == null ? null : new KeeperFrame.Stored(held.id(), held.parts(), false);
    }
    saveAndSweep();
    KeptRun.Bundle first = rebase.base().bundles().getFirst();
    return new KeeperFrame.Stored(first.id(), first.parts(), true);
  }

  /** Deletes what no run needs, but nothing while that may be all that is left of the ledger. */
  private void saveAndSweep() throws IOException {
    register.save(named, opened);
    if (!damaged) {
      Set<String> needed = both().flatMap(Run::files).collect(Collectors.toSet());
      for (String file : locker.files()) {
        if (!needed.contains(file) && !file.equals(register.file())) {
          locker.delete(file);
        }
      }
    }
  }

  private interface Reading {
    KeeperFrame.Found from(Run run) throws IOException;
  }

  private KeeperFrame.Found read(long nonce, CoverTag tag, long nowMillis, Reading reading) {
    Run run = find(tag);
    if (run == null) {
      return new KeeperFrame.Missing(nonce, KeeperFrame.Lack.GONE);
    }
    try {
      KeeperFrame.Found found = reading.from(run);
      takingUntilMillis = nowMillis + TAKING_MILLIS;
      return found;
    } catch (IOException e) {
      observer.warn(locker.ledger() + ": its run is damaged: " + e.getMessage());
      return new KeeperFrame.Missing(nonce, KeeperFrame.Lack.DAMAGED);
    }
  }
}
