package org.tidewater.replica.cover;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.command.Protecting;
import org.tidewater.ledger.operate.Protection;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.link.LinkEnd;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.read.Barriers;
import org.tidewater.replica.wire.LinkFrame;

/** A leader's part as its children's referee. It learns nothing of them but random tags. */
public final class Referee {
  /** The child asks again well within this time. */
  private static final int ANSWER_MILLIS = 2_000;

  /**
   * A bank may have a hundred uncovered children. An entry for each swap would use up the entries
   * that may be in flight, and its work would wait. So while one is, the next waits for this beat.
   */
  private static final int BEAT_MILLIS = 16;

  private static final class Question {
    final LinkEnd end;
    final int replica;
    final LinkFrame.Swap swap;

    /** The entry that it waits for. */
    long index;

    Question(LinkEnd end, int replica, LinkFrame.Swap swap) {
      this.end = end;
      this.replica = replica;
      this.swap = swap;
    }

    Protecting.Swap entry() {
      return new Protecting.Swap(end.link().neighbour(), swap.previous(), swap.next());
    }
  }

  private final GroupMember member;
  private final Protection protection;
  private final Barriers barriers;
  private final ToLongFunction<List<Protecting.Swap>> proposer;

  /** One for each child, so that none can fill the log. */
  private final Map<LedgerName, Question> questions = new LinkedHashMap<>();

  private long steppedMillis;
  private long lastIndex;
  private long beatMillis;

  public Referee(
      GroupMember member, Barriers barriers, ToLongFunction<List<Protecting.Swap>> proposer) {
    this.member = member;
    this.protection = member.ledger().recovery().protection();
    this.barriers = barriers;
    this.proposer = proposer;
  }

  public void receive(LinkEnd from, int replica, LinkFrame.Swap swap) {
    Question last = questions.get(from.link().neighbour());
    if (last == null || last.index == 0) {
      questions.put(from.link().neighbour(), new Question(from, replica, swap));
    }
  }

  /** Only while the leader may speak on its links. Returns when more is due. */
  public long step(long nowMillis) {
    steppedMillis = nowMillis;
    if (questions.isEmpty()) {
      return Long.MAX_VALUE;
    }
    List<Question> due = new ArrayList<>();
    questions.values().removeIf(question -> advance(question, due));
    if (due.isEmpty()) {
      return Long.MAX_VALUE;
    } else if (member.appliedIndex() < lastIndex && nowMillis < beatMillis) {
      return beatMillis;
    }
    beatMillis = nowMillis + BEAT_MILLIS - Math.floorMod(nowMillis, BEAT_MILLIS);
    lastIndex = proposer.applyAsLong(due.stream().map(Question::entry).toList());
    due.forEach(question -> question.index = lastIndex);
    return Long.MAX_VALUE;
  }

  /** Returns whether it is dealt with. */
  private boolean advance(Question question, List<Question> due) {
    LinkFrame.Swap swap = question.swap;
    CoverTag held = protection.tagOf(question.end.link().neighbour());
    boolean changes = !swap.previous().equals(swap.next());
    if (question.index > member.appliedIndex()) {
      return false;
    } else if (changes && held.equals(swap.next())) {
      answer(question); // A grant stays true however late it comes.
    } else if (changes && held.equals(swap.previous())) {
      due.add(question);
      return false;
    } else {
      barriers.confirm(question.end, () -> answer(question));
    }
    return true;
  }

  private void answer(Question question) {
    LinkFrame.Swapped answer =
        new LinkFrame.Swapped(
            question.swap.nonce(), protection.tagOf(question.end.link().neighbour()));
    member
        .gate()
        .await(
            steppedMillis + ANSWER_MILLIS,
            sound -> {
              if (sound) {
                question.end.reply(question.replica, answer);
              }
            });
  }
}
