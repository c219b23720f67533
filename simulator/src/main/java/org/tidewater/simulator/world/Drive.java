package org.tidewater.simulator.world;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.tidewater.replica.store.LogPage;

/** A machine's storage, which outlives its processes. */
public final class Drive {
  /** What was durable at some moment. */
  public static final class Moment {
    private final SortedMap<String, StoredFile> files = new TreeMap<>();

    private Moment() {}
  }

  private static final String LOG = "wal-";

  private final Dice dice;
  private final SortedMap<String, StoredFile> files = new TreeMap<>();

  /** Files whose directory entry is not durable yet. */
  private final Set<String> newNames = new TreeSet<>();

  private boolean full;
  private int harmedWrites;
  private int damages;

  Drive(Dice dice) {
    this.dice = dice;
  }

  public Moment remember() {
    Moment moment = new Moment();
    files.forEach((name, file) -> moment.files.put(name, file.durableCopy()));
    return moment;
  }

  public void rollBack(Moment moment) {
    wipe();
    moment.files.forEach((name, file) -> files.put(name, file.durableCopy()));
  }

  public void wipe() {
    damages++;
    files.clear();
    newNames.clear();
  }

  /** Damages or removes one file, if there is any, or removes all of its kind. */
  public void corrupt() {
    List<String> names = files.keySet().stream().filter(name -> open(name).size() > 0).toList();
    if (names.isEmpty()) {
      return;
    }
    damages++;
    String victim = dice.pick(names);
    if (dice.percent(15)) {
      delete(victim);
    } else if (dice.percent(25)) {
      String kind = victim.substring(0, victim.indexOf('-') + 1);
      names.stream().filter(name -> name.startsWith(kind)).forEach(this::delete);
    } else {
      open(victim).corrupt(dice);
    }
  }

  /** Flips a bit in the last batch that the log synced, which looks just like a torn write. */
  public void corruptLastBatch() {
    damages++;
    files.keySet().stream()
        .filter(name -> name.startsWith(LOG))
        .reduce((_, later) -> later)
        .ifPresent(name -> open(name).corruptLastSynced(dice));
  }

  /** While it is full, a write stores only some of its bytes and then fails. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** How many unsynced writes have been lost or torn. */
  public int harmedWrites() {
    return harmedWrites;
  }

  /** How often it has been wiped, rolled back or corrupted. */
  public int damages() {
    return damages;
  }

  /** Whether a file that would survive a power cut holds this text. */
  public boolean holdsDurably(String text) {
    return files.entrySet().stream()
        .anyMatch(
            file -> !newNames.contains(file.getKey()) && durableText(file.getKey()).contains(text));
  }

  /** Each file's synced bytes, one character each. */
  public SortedMap<String, String> contents() {
    SortedMap<String, String> contents = new TreeMap<>();
    files.keySet().forEach(name -> contents.put(name, durableText(name)));
    return contents;
  }

  private String durableText(String name) {
    return new String(LogPage.searchable(name, open(name).durableBytes()), ISO_8859_1);
  }

  boolean isFull() {
    return full;
  }

  void losePower() {
    Predicate<String> undone = name -> newNames.contains(name) && dice.nextBoolean();
    files.keySet().removeIf(undone);
    newNames.clear();
    files.values().forEach(file -> harmedWrites += file.losePower(dice));
  }

  List<String> list() {
    return dice.shuffled(files.keySet());
  }

  StoredFile open(String name) {
    if (!files.containsKey(name)) {
      newNames.add(name);
    }
    return files.computeIfAbsent(name, _ -> new StoredFile());
  }

  boolean rename(String from, String to) {
    StoredFile file = files.get(from);
    if (file != null) {
      delete(from);
      delete(to);
      files.put(to, file);
    }
    return file != null;
  }

  void syncNames() {
    newNames.clear();
  }

  void delete(String name) {
    files.remove(name);
    newNames.remove(name);
  }
}
