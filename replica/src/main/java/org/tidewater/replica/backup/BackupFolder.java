package org.tidewater.replica.backup;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.protocol.value.LedgerName;

/** Numbered backups, each of which has all the books but only the history that was new. */
public record BackupFolder(Contents contents) {
  /** The folder's files, by name. */
  public interface Contents {
    List<String> names() throws IOException;

    InputStream open(String name) throws IOException;
  }

  private static final Pattern NAME = Pattern.compile("(.+)-(\\d{6,9})\\.twb");

  /** The pages that a backup takes from an earlier one. */
  record Part(String file, List<Extent> pages) {
    IOException blame(IOException cause) {
      return new IOException(file + ": " + cause.getMessage(), cause);
    }
  }

  /** Where a ledger's next backup goes. */
  public String nextName(LedgerName ledger) throws IOException {
    SortedMap<Integer, String> files = filesOf(ledger);
    return "%s-%06d.twb".formatted(ledger, files.isEmpty() ? 1 : files.lastKey() + 1);
  }

  /**
   * The token of its newest backup, or empty unless that and all that it needs are whole. Only
   * reading them through shows that.
   */
  public String newestToken(LedgerName ledger) throws IOException {
    SortedMap<Integer, String> files = filesOf(ledger);
    if (files.isEmpty()) {
      return "";
    }
    try (InputStream in = contents.open(files.lastEntry().getValue())) {
      BackupFile newest = new BackupFile(in, this);
      newest.verify();
      Increment label = newest.increment();
      return label == null ? "" : label.token();
    } catch (IOException _) {
      return "";
    }
  }

  /** Whether this is one of a ledger's numbered files, and not the last. */
  public boolean hasLaterThan(LedgerName ledger, String file) throws IOException {
    SortedMap<Integer, String> files = filesOf(ledger);
    return files.containsValue(file) && !files.lastEntry().getValue().equals(file);
  }

  /** Oldest first, or null if one is missing. It reads only labels. */
  @Nullable List<Part> partsOf(LedgerName ledger, Increment last) throws IOException {
    List<Part> parts = new ArrayList<>();
    List<Extent> wanted = last.before(last.needed());
    String token = last.follows();
    Iterator<String> files = filesOf(ledger).reversed().values().iterator();
    while (!wanted.stream().allMatch(Extent::isEmpty)) {
      if (!files.hasNext()) {
        return null;
      }
      String file = files.next();
      Increment earlier = labelOf(file);
      if (earlier != null && earlier.token().equals(token)) {
        parts.add(new Part(file, earlier.among(wanted)));
        wanted = earlier.before(wanted);
        token = earlier.follows();
      }
    }
    parts.removeIf(part -> part.pages.stream().allMatch(Extent::isEmpty));
    return parts.reversed();
  }

  private SortedMap<Integer, String> filesOf(LedgerName ledger) throws IOException {
    SortedMap<Integer, String> files = new TreeMap<>();
    for (String file : contents.names()) {
      Matcher name = NAME.matcher(file);
      if (name.matches() && name.group(1).equals(ledger.value())) {
        files.put(Integer.valueOf(name.group(2)), file);
      }
    }
    return files;
  }

  private @Nullable Increment labelOf(String file) {
    try (InputStream in = contents.open(file)) {
      return new BackupFile(in).increment();
    } catch (IOException _) {
      return null; // Nothing can rest on it, so it counts as missing.
    }
  }
}
