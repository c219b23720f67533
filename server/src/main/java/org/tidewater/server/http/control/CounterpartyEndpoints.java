package org.tidewater.server.http.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Batch;
import org.tidewater.api.json.Counterparty;
import org.tidewater.api.json.CounterpartyCard;
import org.tidewater.api.json.Done;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Wire;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.view.Directory;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.seal.CardKeys;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.side.Screening;
import org.tidewater.server.http.side.SideJob;
import org.tidewater.server.http.write.Write;
import org.tidewater.server.translate.CardViews;
import org.tidewater.server.translate.Documents;
import org.tidewater.server.translate.Fields;
import org.tidewater.server.translate.Refusals;
import tools.jackson.databind.ObjectReader;

/**
 * Shows a ledger's card, and changes whom it trades with by name. Keys are worked out off the loop.
 */
public final class CounterpartyEndpoints {
  private static final ObjectReader BATCH = Documents.batchReaderFor(CounterpartyCard.class);
  private static final ItemResult<Done> DONE = ItemResult.of(new Done(true));
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final String REFUSED_BEFORE =
      "nothing changed: this was refused when you last sent it; to try again, send after_refusal";
  private static final String NO_KEY_YET =
      "this ledger has yet to learn its institution's key, which its card must bear; a fund's parent must be up, and run 0.5.0 or later";
  private static final int CHANGES_IN_AN_ENTRY = 100;
  private static final int LOOKS_FOR_THE_KEY = 10;
  private static final int BETWEEN_LOOKS_MILLIS = 200;

  private final Caller caller;
  private final CardKeys keys;
  private final Reply reply;
  private final SideJob job;

  public CounterpartyEndpoints(Caller caller, CardKeys keys, Reply reply) {
    this.caller = caller;
    this.keys = keys;
    this.reply = reply;
    this.job = new SideJob(caller, reply);
  }

  /** The body is lent for this call only. */
  public void serve(Request request, ByteBuf body) {
    switch (request.endpoint()) {
      case COUNTERPARTIES -> answer(directory -> CardViews.view(directory, caller.subtree()));
      case OWN_CARD -> answer(directory -> ownCard(request, directory));
      case ADD_CARD -> {
        CounterpartyCard card = Documents.read(CounterpartyCard.class, body);
        Carding.Try sent = tryOf(request);
        answer(directory -> add(List.of(card), sent, directory).getFirst().orThrow());
      }
      case ADD_CARDS -> {
        List<?> cards = Documents.items(BATCH, body);
        Carding.Try sent = tryOf(request);
        answer(directory -> new Batch.Reply<>(add(cards, sent, directory)));
      }
      case REVOKE_CARDS -> {
        Counterparty.Revocation asked = Documents.read(Counterparty.Revocation.class, body);
        Write.submit(
            caller,
            new Carding.Revoke(
                CardViews.name("name", asked.name()),
                CardViews.generation(asked.generation()),
                tryOf(request),
                asked.publicKey() == null
                    ? null
                    : Fields.required("public_key", asked.publicKey(), CardKey::parse)),
            reply);
      }
      case ROTATE_CARD -> {
        int seen = generationIn(body);
        Screening screening = screen(request, seen);
        answer(directory -> rotate(seen, screening, directory));
      }
      case RETIRE_CARDS -> {
        int last = generationIn(body);
        Screening screening = screen(request, last);
        answer(directory -> retire(last, screening, directory));
      }
      default -> throw new IllegalArgumentException(request.endpoint() + " is not about cards");
    }
  }

  private Carding.Try tryOf(Request request) {
    return new Carding.Try(
        caller.client(), request.number(Wire.AFTER_REFUSAL, 0, Long.MAX_VALUE, 0));
  }

  private Screening screen(Request request, int generation) {
    return Screening.begin(request, job).of(Integer.toString(generation).getBytes(UTF_8));
  }

  private static int generationIn(ByteBuf body) {
    return CardViews.generation(
        Documents.read(CounterpartyCard.Generation.class, body).generation());
  }

  private void answer(Function<Directory, Object> work) {
    var _ =
        job.start(() -> {
          Object document = work.apply(job.read(LedgerReader::directory));
          return () -> reply.ok(document);
        });
  }

  private CounterpartyCard ownCard(Request request, Directory directory) {
    Card card =
        CardViews.card(
            Objects.requireNonNullElse(
                request.parameter("name", Function.identity()), caller.replica().name().value()),
            request.parameter("aliases", names -> List.of(names.split(",", -1))),
            directory.generation(),
            keys.publicKey(directory.generation()));
    if (job.read(ledger -> ledger.config().role() != Role.INSTITUTION)) {
      return CardViews.view(card);
    }
    CardKey institution = directory.institution();
    // A new fund is about to be told.
    for (int left = LOOKS_FOR_THE_KEY; institution == null && left > 0; left--) {
      SideJob.pause(BETWEEN_LOOKS_MILLIS);
      institution = job.read(LedgerReader::directory).institution();
    }
    if (institution == null) {
      throw new ApiException(ErrorCode.UNAVAILABLE, null, NO_KEY_YET);
    }
    return CardViews.view(card.within(institution, caller.replica().name().value()));
  }

  /** A directory that all ledgers share has this one's card too, which is passed over. */
  private List<ItemResult<Done>> add(List<?> cards, Carding.Try sent, Directory directory) {
    List<Carding> changes = new ArrayList<>();
    Map<Integer, ItemResult<Done>> unsent = new TreeMap<>();
    for (int place = 0; place < cards.size(); place++) {
      try {
        Card card =
            CardViews.card(
                Fields.required("items", cards.get(place), CounterpartyCard.class::cast));
        if (card.key().equals(keys.publicKey(card.generation()))) {
          unsent.put(place, DONE);
        } else {
          changes.add(
              Fields.required("public_key", card, theirs -> keys.add(theirs, directory, RANDOM))
                  .as(sent));
        }
      } catch (ApiException e) {
        unsent.put(place, ItemResult.failed(e.error()));
      }
    }
    List<ItemResult<Done>> results = submit(changes);
    unsent.forEach(results::add);
    return results;
  }

  private Done rotate(int seen, Screening screening, Directory directory) {
    if (seen > directory.generation()) {
      throw refuse(screening, "this ledger's card is of generation " + directory.generation());
    }
    if (seen == directory.generation()) {
      if (directory.oldestGeneration() < seen) {
        throw refuse(
            screening,
            "nothing changed: a third card would end that of generation "
                + directory.oldestGeneration()
                + ", which counterparties may still use; retire it once they have added the newer one");
      } else if (screening.wasRefused()) {
        throw refuse(screening, REFUSED_BEFORE);
      }
      submit(keys.rotate(directory, RANDOM)).getLast().orThrow();
    }
    return DONE.orThrow();
  }

  private Done retire(int last, Screening screening, Directory directory) {
    if (last >= directory.generation()) {
      throw refuse(
          screening,
          "the newest card, of generation " + directory.generation() + ", stays; rotate first");
    } else if (last >= directory.oldestGeneration() && screening.wasRefused()) {
      throw refuse(screening, REFUSED_BEFORE);
    }
    return submit(List.of(new Carding.Retire(last))).getFirst().orThrow();
  }

  private static ApiException refuse(Screening screening, String why) {
    screening.noteRefusal();
    return Fields.invalid("generation", why);
  }

  /** Keys are worked out anew for each copy, so stale ones are no answer to the request. */
  private ApiError errorOf(Result.Refused refused) {
    return refused.reason() == Refusal.CARDS_CHANGED
        ? Refusals.of(Refusal.GROUNDS_CHANGED, Field.NONE)
        : caller.explain(refused);
  }

  private List<ItemResult<Done>> submit(List<Carding> changes) {
    List<ItemResult<Done>> results = new ArrayList<>();
    for (List<Carding> some :
        changes.stream().gather(Gatherers.windowFixed(CHANGES_IN_AN_ENTRY)).toList()) {
      switch (job.<List<Result>>visit(done -> caller.submit(some, job::isAwaited, done)).join()) {
        case Answer.Ok<List<Result>>(var answers) ->
            answers.forEach(answer ->
                results.add(
                    answer instanceof Result.Refused refused
                        ? ItemResult.failed(errorOf(refused))
                        : DONE));
        case Answer.Failed<List<Result>>(var failure) ->
            throw new ApiException(
                Refusals.of(results.isEmpty() ? failure : Failure.UNKNOWN_OUTCOME));
      }
    }
    return results;
  }
}
