package org.tidewater.simulator.world;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.Vault;

/**
 * A keeper's storage. It writes a second behind, and a crash takes any part of that from each file.
 * Its notes take no time to sync unless it is slow. A crash then takes those that were waiting.
 */
public final class SimulatedVault implements Vault {
  private static final long SYNC_MICROS = 1_000_000;

  private static final class Records {
    final List<byte[]> all = new ArrayList<>();
    int durable;
  }

  private sealed interface Waiting {
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Note(LedgerName ledger, byte[] record, int needed) implements Waiting {}

    record Answer(Runnable done) implements Waiting {}
  }

  private final Scheduler timeline;
  private final Dice dice;
  private final Map<LedgerName, Map<String, Records>> ledgers = new TreeMap<>();
  private final Map<LedgerName, List<byte[]>> notes = new TreeMap<>();
  private final Map<LedgerName, Integer> neededNotes = new TreeMap<>();
  private long syncedMicros;
  private int fillings;
  private int syncMicros;

  /** The notes that no finished sync has, oldest first, and the answers that wait among them. */
  private final List<Waiting> waiting = new ArrayList<>();

  private boolean syncing;
  private int lives;

  SimulatedVault(Scheduler timeline, Dice dice) {
    this.timeline = timeline;
    this.dice = dice;
  }

  private Map<String, Records> of(LedgerName ledger) {
    return ledgers.computeIfAbsent(ledger, _ -> new TreeMap<>());
  }

  @Override
  public List<String> files(LedgerName ledger) {
    return dice.shuffled(of(ledger).keySet());
  }

  @Override
  public int count(LedgerName ledger, String file) {
    Records records = of(ledger).get(file);
    return records == null ? 0 : records.all.size();
  }

  @Override
  public byte[] read(LedgerName ledger, String file, int record) throws IOException {
    if (record >= count(ledger, file)) {
      throw new IOException(file + " has no record " + record);
    }
    return Objects.requireNonNull(of(ledger).get(file)).all.get(record);
  }

  @Override
  public void append(LedgerName ledger, String file, byte[] record) {
    if (timeline.micros() >= syncedMicros + SYNC_MICROS) {
      sync();
    }
    of(ledger).computeIfAbsent(file, _ -> new Records()).all.add(record);
  }

  @Override
  public void fence(LedgerName ledger) {
    of(ledger).values().forEach(file -> file.durable = file.all.size());
  }

  @Override
  public boolean isFencing(LedgerName ledger) {
    return false;
  }

  @Override
  public void note(LedgerName ledger, byte[] record, int needed) {
    waiting.add(new Waiting.Note(ledger, record, needed));
    beginSync();
  }

  /** One sync takes all that was waiting when it began. */
  private void beginSync() {
    if (syncing || waiting.isEmpty()) {
      return;
    }
    int count = waiting.size();
    int life = lives;
    syncing = true;
    if (syncMicros == 0) {
      endSync(count);
    } else {
      timeline.at(
          timeline.micros() + syncMicros,
          () -> {
            if (life == lives) {
              endSync(count);
            }
          });
    }
  }

  private void endSync(int count) {
    for (int done = 0;
        !waiting.isEmpty() && (done < count || waiting.getFirst() instanceof Waiting.Answer);
        done++) {
      switch (waiting.removeFirst()) {
        case Waiting.Note note -> {
          notesOf(note.ledger()).add(note.record());
          neededNotes.put(note.ledger(), note.needed());
        }
        case Waiting.Answer answer -> answer.done().run();
      }
    }
    syncing = false;
    beginSync();
  }

  @Override
  public List<byte[]> notes(LedgerName ledger) {
    return List.copyOf(notesOf(ledger));
  }

  private List<byte[]> notesOf(LedgerName ledger) {
    return notes.computeIfAbsent(ledger, _ -> new ArrayList<>());
  }

  @Override
  public void whenDurable(List<LedgerName> asking, Runnable done) {
    if (syncing) {
      waiting.add(new Waiting.Answer(done));
    } else {
      done.run();
    }
  }

  @Override
  public void delete(LedgerName ledger, String file) {
    sync();
    of(ledger).remove(file);
  }

  @Override
  public boolean isFull() {
    return fillings > 0;
  }

  /** It is full until each filling has been undone. */
  public Runnable fill() {
    fillings++;
    return () -> fillings--;
  }

  /** Each sync of its notes takes so much longer, until that is undone. */
  public Runnable slow(int extraMicros) {
    syncMicros += extraMicros;
    return () -> syncMicros -= extraMicros;
  }

  /** Makes everything durable, and answers nobody. */
  void close() {
    waiting.removeIf(Waiting.Answer.class::isInstance);
    lives++;
    endSync(waiting.size());
    sync();
  }

  private void sync() {
    syncedMicros = timeline.micros();
    neededNotes.forEach(
        (ledger, needed) -> notesOf(ledger).subList(0, notesOf(ledger).size() - needed).clear());
    allFiles().forEach(file -> file.durable = file.all.size());
  }

  void crash() {
    waiting.clear();
    syncing = false;
    lives++;
    for (Records file : allFiles().toList()) {
      file.all.subList(dice.between(file.durable, file.all.size()), file.all.size()).clear();
    }
    sync();
  }

  private Stream<Records> allFiles() {
    return ledgers.values().stream().flatMap(files -> files.values().stream());
  }

  public Stream<byte[]> records() {
    return allFiles().flatMap(file -> file.all.stream());
  }
}
