package org.tidewater.files.instruct;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tidewater.files.csv.Titles;

/**
 * Columns that one title names, as {@code Value Date} also names {@code Value date}, and of which
 * one may be read. To ignore them all would drop a term, such as the day before which not to pay.
 */
final class Twins {
  private final Map<String, List<Integer>> positions = new HashMap<>();
  private final Map<String, Column> meanings = new HashMap<>();

  Twins(List<String> titles) {
    for (int position = 0; position < titles.size(); position++) {
      String key = Titles.key(titles.get(position));
      positions.computeIfAbsent(key, _ -> new ArrayList<>()).add(position);
      Column column = ColumnSynonyms.column(titles.get(position));
      if (column != null) {
        meanings.put(key, column);
      }
    }
  }

  /** The positions of the twins with this title: none, or at least two. */
  List<Integer> of(String title) {
    String key = Titles.key(title);
    Column column = meanings.get(key);
    if (column == null) {
      return List.of();
    }
    String own = Titles.key(column.title());
    // A synonym is never the one that is read if the column is also there by its own name.
    boolean mayBeRead = key.equals(own) || !positions.containsKey(own);
    List<Integer> named = positions.getOrDefault(key, List.of());
    return mayBeRead && named.size() > 1 ? named : List.of();
  }
}
