package org.tidewater.server.http.message;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Wire;
import org.tidewater.files.FileException;
import org.tidewater.files.instruct.Conventions;
import org.tidewater.files.instruct.Declared;
import org.tidewater.files.instruct.FileAnswers;
import org.tidewater.files.instruct.InstructionFile;
import org.tidewater.files.instruct.InstructionRow;
import org.tidewater.files.instruct.RowVerdict;
import org.tidewater.files.instruct.ServiceFile;
import org.tidewater.files.iso.Market;
import org.tidewater.files.iso.ServiceAnswer;
import org.tidewater.files.iso.ServiceRequest;
import org.tidewater.files.iso.Writer;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.protocol.value.Tree;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.side.ByteChunks;
import org.tidewater.server.http.side.Screening;
import org.tidewater.server.http.side.SideJob;
import org.tidewater.server.http.upload.FileRows;
import org.tidewater.server.translate.PublishedMarket;

/** Reads a file of messages beside the loop, carries them out in order, and answers each. */
public final class MessageEndpoint {
  /** The parsed requests and their answers, for each byte of the file. */
  private static final int ROOM_FOR_A_BYTE = 8;

  private final Request request;
  private final Caller caller;
  private final Consistency consistency;
  private final Conventions conventions;
  private final Function<InstructionRow, Command.Instruct> commands;
  private final Reply reply;
  private final SideJob job;
  private final Market market;
  private final MessageIds ids;
  private final Set<Tree> silent = EnumSet.noneOf(Tree.class);
  private int accepted;
  private int refused;
  private boolean mayHaveActed;

  public MessageEndpoint(
      Request request, Reply reply, Function<InstructionRow, Command.Instruct> commands) {
    this.request = request;
    this.caller = request.caller();
    this.consistency = request.consistency();
    this.conventions =
        new Conventions(
            null,
            null,
            ZoneOffset.UTC,
            List.of(),
            request.names("ignore_elements"),
            request.flag("by_name"));
    this.commands = commands;
    this.reply = reply;
    this.job = new SideJob(caller, reply);
    this.ids =
        new MessageIds(caller.client(), request.number(Wire.AFTER_REFUSAL, 0, Long.MAX_VALUE, 0));
    this.market = new PublishedMarket(caller.rulebook());
  }

  /** The body is lent for this call only. */
  public void serve(ByteBuf body) {
    byte[] bytes = ByteBufUtil.getBytes(body);
    reply.expect(bytes.length * ROOM_FOR_A_BYTE);
    Screening.Begun begun = Screening.begin(request, job);
    var _ = job.start(() -> answerOrRefuse(bytes, begun.of(bytes)));
  }

  private Runnable answerOrRefuse(byte[] bytes, Screening screening) {
    ServiceFile file = read(bytes);
    FileRows steps = new FileRows(screening, OptionalLong.empty());
    List<InstructionRow> rows;
    try {
      rows = file.hasInstructions() ? instructionsOf(bytes, steps) : List.of();
    } catch (FileException e) {
      screening.noteRefusal();
      return FileRows.rejectInIso(e, reply);
    }
    ByteChunks answers = new ByteChunks();
    Writer.many(answers, out -> carryOutAll(file, rows, steps, out));
    byte[] body = answers.take();
    return () -> {
      reply.headers().setInt(Wire.ACCEPTED_HEADER, accepted).setInt(Wire.REFUSED_HEADER, refused);
      reply.bytes(HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_XML, body);
    };
  }

  private ServiceFile read(byte[] bytes) {
    try {
      return ServiceFile.read(bytes, conventions.ignoredElements());
    } catch (FileException e) {
      throw new ApiException(
          ErrorCode.MALFORMED_REQUEST,
          null,
          "nothing in this file was carried out: " + e.problems().getFirst());
    }
  }

  private List<InstructionRow> instructionsOf(byte[] bytes, FileRows steps) {
    Declared declared = new Declared(Map.of(), null, job.read(LedgerReader::totalsRule).required());
    steps.refuseALateCopy();
    return steps.read(
        rules -> InstructionFile.readAmongRequests(bytes, conventions, declared, rules));
  }

  /** Once a message may have acted, no error may say that nothing was done. */
  private void carryOutAll(
      ServiceFile file, List<InstructionRow> rows, FileRows steps, Writer out) {
    try {
      long done = 0;
      for (int from = 0, to = 0; from < rows.size(); from = to) {
        request(file, done, rows.get(from).number(), out);
        // An amendment or a copy must see what became of the message before it.
        Set<String> references = new HashSet<>(Set.of(rows.get(from).instruction().reference()));
        do {
          done = rows.get(to++).number();
        } while (to < rows.size()
            && rows.get(to).number() == done + 1
            && references.add(rows.get(to).instruction().reference()));
        instruct(steps.carryOut(rows.subList(from, to), commands::apply), out);
      }
      request(file, done, Long.MAX_VALUE, out);
    } catch (FileException e) {
      throw inDoubt("another copy of this file has been refused");
    } catch (ApiException | CompletionException e) {
      ApiError error = ApiException.errorOf(e);
      throw error != null && mayHaveActed && error.code() != ErrorCode.BOOKS_LOST
          ? inDoubt(error.message())
          : e;
    }
  }

  /** A hold that went ahead of its instruction would use up the reference, so the file stops. */
  private void instruct(FileAnswers answers, Writer out) {
    FileRows.failIfForOtherBooks(answers);
    mayHaveActed |= answers.putOff() < answers.all().size();
    for (RowVerdict verdict : answers.all()) {
      if (verdict instanceof RowVerdict.Refused row && row.error().retry()) {
        throw new ApiException(row.error());
      }
    }
    answers.advise(out, market);
    accepted += answers.accepted();
    refused += answers.refused();
  }

  private void request(ServiceFile file, long after, long before, Writer out) {
    List<ServiceRequest> requests = file.requestsBetween(after, before);
    List<ServiceRequest> all =
        requests.isEmpty() ? requests : file.requestsBetween(after, Long.MAX_VALUE);
    for (int from = 0; from < requests.size(); ) {
      MessageBatch batch =
          new MessageBatch(
              caller,
              job,
              ids,
              consistency,
              requests.subList(from, requests.size()),
              all.subList(from, all.size()));
      for (ServiceAnswer answer : batch.carryOut(silent)) {
        answer.write(out, Instant.ofEpochMilli(batch.nowMillis()), market);
        refused += answer.isRefusal() ? 1 : 0;
        accepted += answer.isRefusal() ? 0 : 1;
        mayHaveActed |= answer.request().kind() != ServiceRequest.Kind.QUERY;
        from++;
      }
    }
  }

  private static ApiException inDoubt(String why) {
    return new ApiException(
        ErrorCode.UNKNOWN_OUTCOME,
        null,
        why + "; some requests may have been carried out, so send the file again");
  }
}
