package org.tidewater.ledger.context;

import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Result;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Memo;
import org.tidewater.protocol.value.Terms;

/**
 * Folds every result, posting and message that a ledger gives out into 64 bits. Each step can be
 * undone, so once two digests differ, no inputs that they share bring them together again.
 *
 * <p>It catches accidents and not forgers, so a step is one multiplication, and allocates nothing.
 */
public final class RunningDigest {
  private static final long ODD = 0x9e3779b97f4a7c15L;

  private long value;

  public long value() {
    return value;
  }

  public void resumeAt(long stored) {
    value = stored;
  }

  /** {@code outcomes} is how many instructions have finished, which a timer may have changed. */
  @SuppressWarnings("EnumOrdinal") // Digests are compared only under the same rules.
  public void answered(Result result, long outcomes) {
    mix(
        outcomes * ODD
            + switch (result) {
              case Result.Done _ -> 1;
              case Result.Refused refused -> 2 + ((long) refused.reason().ordinal() << 8);
              case Result.Accepted(Instruction now, boolean created) ->
                  (created ? 3 : 4) + ((long) now.status().ordinal() << 8) + (now.event() << 16);
            });
  }

  public void posted(int accountHash, Asset asset, long amount) {
    mix(asset.packed() + accountHash);
    mix(amount);
  }

  /** The seals, vias and memos of a command's messages. */
  public void sealed(long sum) {
    mix(sum);
  }

  public void sent(int neighbourHash, long sumOfFields) {
    mix(neighbourHash + sumOfFields);
  }

  public void sent(int neighbourHash, Message message) {
    // Not the records' own hash codes: an enum's differs from one JVM to the next.
    mix(
        neighbourHash
            + switch (message) {
              case Message.Expect m ->
                  1 + m.hash().word0() + of(m.terms()) + m.via().bits() + m.tag().bits();
              case Message.Wanted m -> 2 + m.hash().word0();
              case Message.Unwanted m -> 3 + m.hash().word0();
              case Message.Ready m -> 4 + of(m.attempt());
              case Message.Lock m ->
                  6
                      + of(m.attempt())
                      + of(m.terms())
                      + m.via().bits()
                      + m.tag().bits()
                      + m.proof().bits();
              case Message.Matched m -> 20 + of(m.attempt()) + of(m.memo()) + m.tag().bits();
              case Message.Locked m -> 7 + of(m.attempt()) + m.seal().bits() + m.proof().bits();
              case Message.Claim m -> 8 + of(m.attempt());
              case Message.Decided m -> 9 + of(m.attempt()) + of(m.memo());
              case Message.Settled m ->
                  10 + of(m.attempt()) + m.seal().bits() + (m.balance().units() << 5);
              case Message.Refunded m -> 11 + of(m.attempt());
              case Message.Withdraw m -> 12 + m.hash().word0();
              case Message.Gone m -> 13 + m.hash().word0();
              case Message.Decline m -> 14 + of(m.attempt());
              case Message.Speaks m -> 22 + (m.level() << 5) + (m.routeLevel() << 13);
              case Message.Allowance m -> 16 + ((long) m.expects() << 5);
              case Message.Ping m -> (m.asksOnward() ? 21 : 17) + ((long) m.lagMillis() << 5);
              case Message.Sound m -> 28 + ((long) m.links() << 7);
              case Message.Sounded m -> 29 + ((long) m.links() << 7) + m.lagMillis() * ODD;
              case Message.Pong m ->
                  (m.isBusy() ? 23 : 18)
                      + (((m.tradeMillis() * ODD + m.securitiesMillis()) * ODD + m.cashMillis())
                          << 5);
              case Message.Box m -> 30 + m.address().bits();
              case Message.Shut m -> 31 + m.address().bits();
              case Message.Note m -> 32 + m.address().bits() + m.envelope().hashCode();
              case Message.Reopen _ -> 33;
              case Message.Borrow m -> 47 + ((long) m.boxes() << 6);
              case Message.Lent m -> (m.isLast() ? 52 : 48) + m.address().bits();
              case Message.Returned m -> 49 + m.address().bits();
              case Message.Knock m -> 50 + m.own().bits() * ODD + m.theirs().bits();
              case Message.Inside m -> 51 + m.door().bits();
              case Message.Institution m -> (m.isOriginal() ? 55 : 56) + m.key().word0();
              case Message.Join m -> 57 + m.circuit() * ODD + m.institution().word0();
              case Message.Parcel m -> 58 + m.circuit() + m.contents().hashCode();
              case Message.Carried m -> 59 + m.circuit() * ODD + m.fate().name().length();
              case Message.Seek m -> 64 + m.leg().amount().units();
              case Message.Echo m -> 66 + m.asset().packed();
              case Message.Unseen m -> 65 + m.sought().leg().amount().units();
              case Message.Published m ->
                  45 + (m.edition() + m.piece()) * ODD + m.words().hashCode();
              case Message.Restated m ->
                  63 + of(m.attempt()) + m.leg().amount().units() + m.seal().bits();
              case Message.Resumed _ -> 62;
              case Message.Notice m -> 41 + m.seal().bits();
              case Message.Proceeds m -> 42 + m.action().high() + m.position().units() * ODD;
              case Message.Present m -> 43 + m.hash().word0() + m.leg().amount().units();
              case Message.Hold m -> 60 + of(m.attempt());
              case Message.Release m -> 61 + of(m.attempt());
              case Message.Watermark m -> 15 + m.reached().epochMillis() * ODD;
            });
  }

  private static long of(Attempt attempt) {
    return attempt.hash().word0() + attempt.cutoff().epochMillis() * ODD;
  }

  private static long of(Memo memo) {
    return memo.word0() + memo.word1() + memo.word2();
  }

  private static long of(Terms terms) {
    return terms.leg().asset().packed() + (terms.leg().amount().units() << 5);
  }

  void mix(long word) {
    value = Long.rotateLeft((value ^ word) * ODD, 29);
  }
}
