package org.tidewater.server.http.message;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Wire;
import org.tidewater.files.FileException;
import org.tidewater.files.instruct.ServiceFile;
import org.tidewater.files.iso.Market;
import org.tidewater.files.iso.ServiceAnswer;
import org.tidewater.files.iso.ServiceRequest;
import org.tidewater.files.iso.Writer;
import org.tidewater.protocol.value.Tree;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.side.ByteChunks;
import org.tidewater.server.http.side.SideJob;
import org.tidewater.server.translate.PublishedMarket;

/** Reads a file of requests beside the loop, carries them out in order, and answers each. */
public final class MessageEndpoint {
  /** The parsed requests and their answers, for each byte of the file. */
  private static final int ROOM_FOR_A_BYTE = 8;

  private final Caller caller;
  private final Consistency consistency;
  private final Reply reply;
  private final SideJob job;

  public MessageEndpoint(Request request, Reply reply) {
    this.caller = request.caller();
    this.consistency = request.consistency();
    this.reply = reply;
    this.job = new SideJob(caller, reply);
  }

  /** The body is lent for this call only. */
  public void serve(ByteBuf body) {
    byte[] file = ByteBufUtil.getBytes(body);
    reply.expect(file.length * ROOM_FOR_A_BYTE);
    var _ = job.start(() -> answer(read(file)));
  }

  private static List<ServiceRequest> read(byte[] file) {
    try {
      return ServiceFile.read(file);
    } catch (FileException e) {
      throw new ApiException(
          ErrorCode.MALFORMED_REQUEST,
          null,
          "nothing in this file was carried out: " + e.problems().getFirst());
    }
  }

  private Runnable answer(List<ServiceRequest> requests) {
    ByteChunks bytes = new ByteChunks();
    Market market = new PublishedMarket(caller.rulebook());
    List<ServiceAnswer> refusals = new ArrayList<>();
    Set<Tree> silent = EnumSet.noneOf(Tree.class);
    Writer.many(
        bytes,
        out -> {
          for (int from = 0; from < requests.size(); ) {
            MessageBatch batch =
                new MessageBatch(caller, job, consistency, requests.subList(from, requests.size()));
            List<ServiceAnswer> answers = carryOut(batch, silent, requests.subList(0, from));
            Instant now = Instant.ofEpochMilli(batch.nowMillis());
            answers.forEach(answer -> answer.write(out, now, market));
            answers.stream().filter(ServiceAnswer::isRefusal).forEach(refusals::add);
            from += answers.size();
          }
        });
    byte[] body = bytes.take();
    return () -> {
      reply
          .headers()
          .setInt(Wire.ACCEPTED_HEADER, requests.size() - refusals.size())
          .setInt(Wire.REFUSED_HEADER, refusals.size());
      reply.bytes(HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_XML, body);
    };
  }

  /** Once a request may have acted, no error may say that nothing was done. */
  private static List<ServiceAnswer> carryOut(
      MessageBatch batch, Set<Tree> silent, List<ServiceRequest> before) {
    try {
      return batch.carryOut(silent);
    } catch (ApiException | CompletionException e) {
      ApiError error = ApiException.errorOf(e);
      if (error == null
          || before.stream().allMatch(one -> one.kind() == ServiceRequest.Kind.QUERY)) {
        throw e;
      }
      throw new ApiException(
          ErrorCode.UNKNOWN_OUTCOME,
          null,
          error.message() + "; some requests may have been carried out, so send the file again");
    }
  }
}
