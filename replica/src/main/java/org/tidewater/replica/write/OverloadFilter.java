package org.tidewater.replica.write;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.trade.Pacer;
import org.tidewater.replica.answer.Answer;

/**
 * Answers the requests that an overloaded ledger would put off, so that they cost no log entry. The
 * books here may be a little behind, which is harmless: that refusal only says to try again.
 */
public final class OverloadFilter {
  private static final Result PUT_OFF = new Result.Refused(Refusal.OVERLOADED, Field.NONE);

  /** The books know nothing of these, so by the books alone each batch would get the same room. */
  private int salesAhead;

  /** Hands the other requests to {@code log}, and gives {@code done} every result in order. */
  public void submit(
      Ledger books,
      long wallMillis,
      long queuedMillis,
      List<? extends Command.Request> requests,
      Consumer<Answer<List<Result>>> done,
      BiConsumer<List<? extends Command.Request>, Consumer<Answer<List<Result>>>> log) {
    split(
        books.wouldPutOff(requests, wallMillis, new Pacer.Ahead(salesAhead, queuedMillis)),
        requests,
        done,
        (rest, answered) -> {
          int sales = (int) rest.stream().filter(one -> Pacer.paces(one, wallMillis)).count();
          salesAhead += sales;
          log.accept(
              rest,
              answer -> {
                salesAhead -= sales;
                answered.accept(answer);
              });
        });
  }

  static void split(
      BitSet putOff,
      List<? extends Command.Request> requests,
      Consumer<Answer<List<Result>>> done,
      BiConsumer<List<? extends Command.Request>, Consumer<Answer<List<Result>>>> log) {
    if (putOff.isEmpty()) {
      log.accept(requests, done);
      return;
    }
    List<Command.Request> rest = new ArrayList<>();
    for (int i = putOff.nextClearBit(0); i < requests.size(); i = putOff.nextClearBit(i + 1)) {
      rest.add(requests.get(i));
    }
    if (rest.isEmpty()) {
      done.accept(merge(putOff, List.of()));
    } else {
      log.accept(
          rest,
          answer ->
              done.accept(
                  answer instanceof Answer.Ok<List<Result>>(List<Result> results)
                      ? merge(putOff, results)
                      : answer));
    }
  }

  private static Answer<List<Result>> merge(BitSet putOff, List<Result> others) {
    int count = putOff.cardinality() + others.size();
    List<Result> results = new ArrayList<>(count);
    Iterator<Result> other = others.iterator();
    while (results.size() < count) {
      results.add(putOff.get(results.size()) ? PUT_OFF : other.next());
    }
    return new Answer.Ok<>(results);
  }
}
