package org.tidewater.api.json;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Why an unmatched instruction does not match the counterparty's nearest one.
 *
 * @param allegement that one's id, or 0 for a credential that has only a sub-tree
 */
public record NearMiss(String allegement, List<Difference> differences) {
  /** One term. Their value is absent for a common id, which does not travel. */
  public record Difference(String field, @Nullable String ours, @Nullable String theirs) {
    public String text() {
      return "%s is %s here and %s there"
          .formatted(
              field,
              Objects.toString(ours, "not given"),
              Objects.toString(theirs, field.equals("common_id") ? "another" : "not given"));
    }
  }

  /** The differences on one line. */
  public String text() {
    return differences.stream().map(Difference::text).collect(joining("; "));
  }
}
