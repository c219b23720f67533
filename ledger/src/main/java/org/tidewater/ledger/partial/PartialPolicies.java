package org.tidewater.ledger.partial;

import java.util.Map;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.liquidity.SubtreeSettings;
import org.tidewater.ledger.section.Section;

/**
 * The sub-trees whose trades may settle in parts. With thin cash that settles far more value. It is
 * off because a part shows others that an account was short, and roughly by how much. Turn it on
 * where liquidity matters more than that, as for a firm's own accounts. See journal/parts.md.
 */
public final class PartialPolicies extends SubtreeSettings<Boolean> {
  private record Stored(long revision, Map<String, Boolean> policies, boolean wereEverAllowed) {}

  private boolean wereEverAllowed;

  PartialPolicies() {
    super(false, Field.PARTIALS_REVISION);
  }

  Result change(Command.SetPartials change, Book book) {
    Result result = change(change.subtree(), change.isOn(), change.revision(), book);
    wereEverAllowed |= Boolean.TRUE.equals(change.isOn()) && !(result instanceof Result.Refused);
    return result;
  }

  /** Books that were lost had allowed them. */
  void notePartFound() {
    wereEverAllowed = true;
  }

  /** If not, no posting here is of a part. */
  public boolean wereEverAllowed() {
    return wereEverAllowed;
  }

  Section section() {
    return Section.ofRecord(
        "partial-policies",
        Stored.class,
        () -> new Stored(revision().number(), copy(), wereEverAllowed),
        stored -> {
          restore(stored.revision(), stored.policies());
          wereEverAllowed = stored.wereEverAllowed();
        });
  }
}
