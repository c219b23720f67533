package org.tidewater.replica.cover;

import org.tidewater.ledger.operate.Protection;
import org.tidewater.replica.start.StartRule;
import org.tidewater.replica.start.Word;
import org.tidewater.replica.wire.LinkFrame;

/**
 * Lodges the cash root's tags with the depository. Only its clients wait for that. Its neighbours
 * cannot, since the depository's answer may itself be waiting for the cash root's grant.
 */
final class RootTag {
  /** What the leader is to log, on the depository's answer. */
  enum Verdict {
    NOTHING,
    LODGED,
    OUTDATED
  }

  private final Protection protection;
  private final RefereeLine depository;

  RootTag(Protection protection, RefereeLine depository) {
    this.protection = protection;
    this.depository = depository;
  }

  void offer(long nowMillis) {
    if (!depository.isAsking() && protection.hasTurned() && !protection.isLodged()) {
      depository.ask(protection.lodged(), protection.tag(), nowMillis);
    }
  }

  Verdict judge(LinkFrame.Swapped answer, long nowMillis) {
    Word.Weight weight =
        StartRule.weigh(
            new Word.Tag(protection.judge(answer.held()), protection.mayReplaceAnyTag(), false));
    if (weight == Word.Weight.CONFIRMS) {
      return protection.isLodged() ? Verdict.NOTHING : Verdict.LODGED;
    } else if (weight == Word.Weight.DISPROVES) {
      return Verdict.OUTDATED;
    }
    depository.ask(answer.held(), protection.tag(), nowMillis);
    return Verdict.NOTHING;
  }
}
