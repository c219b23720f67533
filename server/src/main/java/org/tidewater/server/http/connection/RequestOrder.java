package org.tidewater.server.http.connection;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Starts one connection's requests so that they take effect in the order in which they were sent.
 * Writes that follow each other run together, since the replica logs them in the order given.
 */
public final class RequestOrder {
  /** A request starts once all before it are answered, or are running and of its own kind. */
  public enum Kind {
    READ,
    /** It is handed to the replica before its step returns. */
    WRITE,
    /** Runs with no other, even of its own kind. */
    ALONE
  }

  private record Waiting(Kind kind, Reply reply, Body body, CompletableFuture<Runnable> step) {}

  private final Executor loop;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final Deque<Reply> running = new ArrayDeque<>();
  private Kind runningKind = Kind.ALONE;
  private boolean scheduled;
  private int holds;

  RequestOrder(Executor loop) {
    this.loop = loop;
  }

  /** Takes a request whose body has all arrived, and sees to closing that body. */
  public void add(Kind kind, Reply reply, Body body) {
    CompletableFuture<Runnable> step = body.read();
    waiting.add(new Waiting(kind, reply, body, step));
    if (!step.isDone()) {
      var _ = step.whenCompleteAsync((_, _) -> advance(), loop);
    }
    advance();
  }

  /** A reply has been finished or dropped. That can be deep in other work, so the rest waits. */
  void advanceLater() {
    forgetAnswered();
    if (!waiting.isEmpty() && !scheduled) {
      scheduled = true;
      loop.execute(() -> {
        scheduled = false;
        advance();
      });
    }
  }

  /** Starts nothing but reads until the result is run, which must be done once. */
  Runnable holdWrites() {
    holds++;
    return () -> {
      holds--;
      advance();
    };
  }

  /** Whether only a hold keeps the next request from starting. */
  boolean isHeldUp() {
    return !waiting.isEmpty() && running.isEmpty();
  }

  private void advance() {
    while (!waiting.isEmpty() && mayStart(waiting.getFirst())) {
      Waiting next = waiting.removeFirst();
      if (!next.reply.isReleased()) {
        running.add(next.reply);
        runningKind = next.kind;
        next.reply.begin(() -> next.step.join().run());
      }
      next.body.close();
    }
  }

  private boolean mayStart(Waiting next) {
    forgetAnswered();
    return next.step.isDone()
        && (holds == 0 || next.kind == Kind.READ)
        && (running.isEmpty() || (next.kind == runningKind && next.kind != Kind.ALONE));
  }

  private void forgetAnswered() {
    while (!running.isEmpty() && running.getFirst().isOver()) {
      running.removeFirst();
    }
  }
}
