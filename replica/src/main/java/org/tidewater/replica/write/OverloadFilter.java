package org.tidewater.replica.write;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.admission.Pacer;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.log.Requests;

/**
 * Answers the requests that an overloaded ledger would put off, so that they cost no log entry. The
 * books here may lack a sale that was just accepted elsewhere, so each refusal waits until they are
 * fresh, and a repeat is then answered from them.
 */
public final class OverloadFilter {
  /** The replica's group. Once either call has succeeded, the replica's books are fresh. */
  public interface Group {
    LedgerReader books();

    long nowMillis();

    /** Whether a batch that finds no room in the backlog shows that very many are waiting. */
    boolean isFullOnlyInAFlood();

    void log(
        List<? extends Command.Request> requests,
        BooleanSupplier awaited,
        Consumer<Answer<List<Result>>> done);

    /** Gives no results, and costs no entry. */
    void catchUp(Consumer<Answer<List<Result>>> done);
  }

  private static final Result PUT_OFF = new Result.Refused(Refusal.OVERLOADED, Field.NONE);

  private final Group group;

  /** The books know nothing of these, so by the books alone each batch would get the same room. */
  private int tradesAhead;

  private final KeptOut keptOut = new KeptOut();
  private final HostWait hostWait = new HostWait();

  public OverloadFilter(Group group) {
    this.group = group;
  }

  /** Logs the other requests, and gives {@code done} every result in order. */
  public void submit(
      long wallMillis,
      long queuedMillis,
      List<? extends Command.Request> requests,
      BooleanSupplier awaited,
      Consumer<Answer<List<Result>>> done) {
    Pacer.Ahead ahead =
        new Pacer.Ahead(
            tradesAhead,
            hostWait.millis(tradesAhead),
            queuedMillis,
            keptOut.floodedMillis(wallMillis),
            keptOut);
    if (ahead.hostMillis() > Pacer.Ahead.LONG_MILLIS) {
      keptOut.flooded(wallMillis);
    }
    BitSet putOff = group.books().wouldPutOff(requests, wallMillis, ahead);
    for (int place = putOff.nextSetBit(0); place >= 0; place = putOff.nextSetBit(place + 1)) {
      keptOut.add(requests.get(place));
    }
    split(
        putOff,
        requests,
        request -> refusalOrRepeat(request, wallMillis),
        done,
        group::catchUp,
        (rest, answered) -> {
          int trades =
              (int) rest.stream().filter(one -> group.books().paces(one, wallMillis)).count();
          tradesAhead += trades;
          int place = tradesAhead;
          long sentMillis = group.nowMillis();
          group.log(
              rest,
              awaited,
              answer -> {
                tradesAhead -= trades;
                long waitedMillis = group.nowMillis() - sentMillis;
                if (trades > 0 && timesTheHost(answer)) {
                  hostWait.note(place, waitedMillis);
                }
                if (trades > 0 && showsAFlood(answer, waitedMillis)) {
                  keptOut.flooded(wallMillis);
                  rest.forEach(keptOut::add);
                }
                answered.accept(answer);
              });
        });
  }

  private boolean showsAFlood(Answer<List<Result>> answer, long waitedMillis) {
    return answer.equals(new Answer.Failed<>(Failure.OVERLOADED))
        && (waitedMillis > Pacer.Ahead.LONG_MILLIS || group.isFullOnlyInAFlood());
  }

  /** Any other failure tells how long this replica was cut off, and nothing of a queue. */
  private static boolean timesTheHost(Answer<List<Result>> answer) {
    return !(answer instanceof Answer.Failed<List<Result>>(Failure why))
        || why == Failure.OVERLOADED;
  }

  private Result refusalOrRepeat(Command.Request request, long wallMillis) {
    LedgerReader books = group.books();
    Command.Instruct sale = (Command.Instruct) Access.unsigned(request);
    // Any other refusal must be logged, or it would not bind the request's copies.
    return books.lookUpBriefly(sale.client(), sale.reference()) != null
            && books.rehearse(List.of(request), wallMillis).getFirst()
                instanceof Result.Accepted repeat
        ? repeat
        : PUT_OFF;
  }

  /** {@code unlogged} answers each request that is put off, once the books are fresh. */
  static void split(
      BitSet putOff,
      List<? extends Command.Request> requests,
      Function<Command.Request, Result> unlogged,
      Consumer<Answer<List<Result>>> done,
      Consumer<Consumer<Answer<List<Result>>>> catchUp,
      BiConsumer<List<? extends Command.Request>, Consumer<Answer<List<Result>>>> send) {
    if (putOff.isEmpty()) {
      send.accept(requests, done);
      return;
    }
    List<Command.Request> rest = Requests.without(requests, putOff);
    Consumer<Answer<List<Result>>> merge =
        answer -> {
          if (!(answer instanceof Answer.Ok<List<Result>>(List<Result> others))) {
            done.accept(answer);
            return;
          }
          List<Result> results = new ArrayList<>(requests.size());
          Iterator<Result> other = others.iterator();
          for (int i = 0; i < requests.size(); i++) {
            results.add(putOff.get(i) ? unlogged.apply(requests.get(i)) : other.next());
          }
          done.accept(new Answer.Ok<>(results));
        };
    if (rest.isEmpty()) {
      catchUp.accept(merge);
    } else {
      send.accept(rest, merge);
    }
  }
}
