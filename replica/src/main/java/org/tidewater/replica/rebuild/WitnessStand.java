package org.tidewater.replica.rebuild;

import java.io.UncheckedIOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.rebuild.Deposition;
import org.tidewater.ledger.tape.PageLostException;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.replica.cover.Proposer;
import org.tidewater.replica.link.LinkEnds;
import org.tidewater.replica.link.Uplink;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.port.Ports;
import org.tidewater.replica.wire.LinkFrame;

/** Answers the neighbours that are being rebuilt, from the journal, beside the loop. */
public final class WitnessStand {
  /** The asker repeats its question well within this time. */
  private static final int FORGET_MILLIS = 60_000;

  /** One neighbour's latest question, and the edition that it is being given. */
  private static final class Session {
    final long edition;
    LinkFrame.Testify question;
    int replica;
    long askedMillis;
    boolean isAnswered;
    @Nullable Deposition deposition;

    /** The entry that must be applied, or once there is a deposition, be free to leave. */
    long index;

    boolean isReading;
    boolean hasFailed;
    LinkFrame.@Nullable Testified last;

    Session(long edition, LinkFrame.Testify question) {
      this.edition = edition;
      this.question = question;
    }

    int nextPage() {
      return last == null ? 0 : last.page() + 1;
    }

    /** An asker that knows another edition needs this one from its start. */
    int pageFor(LinkFrame.Testify asked) {
      return asked.edition() == edition ? asked.page() : 0;
    }

    boolean canAnswer(LinkFrame.Testify asked) {
      return asked.request().equals(question.request())
          && Editions.levelOf(asked.edition()) == Editions.levelOf(edition)
          && (pageFor(asked) == nextPage() || pageFor(asked) == nextPage() - 1);
    }
  }

  private final GroupMember member;
  private final LedgerReader ledger;
  private final LinkEnds links;
  private final Uplink uplink;
  private final Proposer proposer;
  private final Ports ports;
  private final Runnable wake;
  private final Map<LedgerName, Session> sessions = new TreeMap<>();

  public WitnessStand(
      GroupMember member,
      LinkEnds links,
      Uplink uplink,
      Proposer proposer,
      Ports ports,
      Runnable wake) {
    this.member = member;
    this.ledger = member.ledger();
    this.links = links;
    this.uplink = uplink;
    this.proposer = proposer;
    this.ports = ports;
    this.wake = wake;
  }

  public void receive(LedgerName asker, int replica, LinkFrame.Testify question, long nowMillis) {
    Session session = sessions.get(asker);
    if (session != null && session.isReading) {
      return;
    }
    if (session == null || session.hasFailed || !session.canAnswer(question)) {
      session =
          new Session(
              Editions.following(question.edition(), uplink.noncesFor(asker).nextLong()), question);
      Session earlier = sessions.put(asker, session);
      session.index = earlier == null ? 0 : earlier.index;
    }
    session.question = question;
    session.replica = replica;
    session.askedMillis = nowMillis;
    session.isAnswered = false;
  }

  /** Answers only the neighbours that {@code mayAnswer}. */
  public void step(Predicate<LedgerName> mayAnswer, long nowMillis) {
    if (sessions.isEmpty()) {
      return;
    }
    sessions
        .values()
        .removeIf(session -> !session.isReading && nowMillis - session.askedMillis > FORGET_MILLIS);
    sessions.forEach((asker, session) -> {
      if (!session.isAnswered
          && !session.isReading
          && !session.hasFailed
          && session.index <= member.appliedIndex()
          && mayAnswer.test(asker)) {
        advance(asker, session);
      }
    });
  }

  private void advance(LedgerName asker, Session session) {
    Testimony.Request request = session.question.request();
    if (ledger.rebuild().needsCut(asker, request)) {
      session.index = proposer.propose(new Rebuilding.Cut(asker, request));
      ports
          .observer()
          .warn(
              ledger.config().name()
                  + ": "
                  + asker
                  + " is being rebuilt, and asks what has passed between them");
      return;
    }
    if (Editions.levelOf(session.edition) == Dialect.FIRST_LEVEL
        && ledger.links().get(asker).state() == Link.State.CUT
        && ledger.levels().with(asker) > Dialect.FIRST_LEVEL) {
      session.index = proposer.propose(new Command.Levelling.WentBack(asker));
      return;
    }
    if (session.deposition == null) {
      session.deposition = ledger.rebuild().answer(asker, request, ledger::postings);
      session.index = member.appliedIndex();
      if (session.deposition != null && request.id() != Testimony.Request.CHALLENGE) {
        session.deposition.startSmall();
      }
    }
    Deposition deposition = session.deposition;
    if (deposition == null) {
      session.isAnswered = true; // It will ask again.
    } else if (session.last != null && session.pageFor(session.question) < session.nextPage()) {
      send(asker, session, session.last);
    } else if (!deposition.hasPage()) {
      read(session, deposition);
    } else if (mayLeave(asker, session.index)) {
      Testimony page =
          deposition.isIncomplete()
              ? null
              : Editions.worded(deposition.nextPage(), session.edition);
      session.last =
          new LinkFrame.Testified(request.id(), session.edition, session.nextPage(), page);
      send(asker, session, session.last);
    }
  }

  /** A turn's grant may wait for the asker, which is then this ledger's referee. */
  private boolean mayLeave(LedgerName asker, long index) {
    if (!ledger.recovery().isServing() || !ledger.recovery().protection().isInForce()) {
      return member.confirmation().index() >= index;
    }
    return member.gate().index() >= index && !lacksWitness(asker, index);
  }

  private boolean lacksWitness(LedgerName asker, long index) {
    // A child would book decisions that its link was holding back. A hub's parent has seen its all.
    boolean needsWitness = !ledger.config().trusts(asker) && !ledger.config().role().isHub();
    return needsWitness && member.gate().witnessedIndex() < index;
  }

  /** Whether a child's testimony waits for a parent to take a bookmark. */
  public boolean awaitsWitness() {
    return sessions.entrySet().stream()
        .anyMatch(
            one -> !one.getValue().isAnswered && lacksWitness(one.getKey(), one.getValue().index));
  }

  private void send(LedgerName asker, Session session, LinkFrame.Testified page) {
    session.isAnswered = true;
    links.to(asker).reply(session.replica, page);
  }

  private void read(Session session, Deposition deposition) {
    session.isReading = true;
    ports
        .background()
        .execute(
            () -> {
              try {
                deposition.read();
              } catch (PageLostException | MalformedException | UncheckedIOException _) {
                session.hasFailed =
                    true; // The page has been dropped, or awaits repair. The next question starts
                // afresh.
              }
            },
            () -> {
              session.isReading = false;
              wake.run();
            });
  }
}
