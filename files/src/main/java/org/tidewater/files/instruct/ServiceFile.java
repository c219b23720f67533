package org.tidewater.files.instruct;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Wire;
import org.tidewater.files.Claim;
import org.tidewater.files.Encoding;
import org.tidewater.files.FileException;
import org.tidewater.files.Problem;
import org.tidewater.files.Problems;
import org.tidewater.files.Total;
import org.tidewater.files.iso.Element;
import org.tidewater.files.iso.Header;
import org.tidewater.files.iso.Messages;
import org.tidewater.files.iso.ServiceRequest;
import org.tidewater.files.iso.ServiceRequest.Kind;

/** Reads a file of requests to cancel, hold, release or prioritise, and of status queries. */
public final class ServiceFile implements Messages.Reader {
  private final Problems problems = new Problems("file");
  private final List<ServiceRequest> requests = new ArrayList<>();
  private long messages;

  /** The header that the next message has. */
  private @Nullable Element header;

  private ServiceFile() {}

  /**
   * Gives every request in the file's order. Throws a {@link FileException} if it cannot tell what
   * messages the file holds, or which header is whose.
   */
  public static List<ServiceRequest> read(byte[] bytes) {
    ServiceFile file = new ServiceFile();
    Encoding.checkMark(bytes, file.problems);
    Messages.read(
        bytes,
        Stream.of(Kind.values()).map(Kind::message).toList(),
        List.of(),
        file.problems,
        file);
    if (file.header != null) {
      throw file.problems.stop(0, "no message follows the last header; put each before its own");
    }
    file.problems.throwIfAny();
    return file.requests;
  }

  @Override
  public void header(Element next) {
    if (header != null) {
      problems.add(new Problem(messages + 1, "", "this message has two business headers"));
    }
    header = next;
  }

  @Override
  public void message(long number, Element message) {
    messages = number;
    for (Kind kind : Kind.values()) {
      if (kind.message().root().equals(message.name())) {
        checkHeader(number, kind);
        requests.addAll(new ServiceMessage(kind, message, id()).requests());
      }
    }
    header = null;
    if (requests.size() > Wire.MAX_BATCH_ITEMS) {
      throw problems.stop(number, "a file has at most " + Wire.MAX_BATCH_ITEMS + " requests");
    }
  }

  @Override
  public void claim(Claim claim) {
    BigDecimal count = BigDecimal.valueOf(messages - claim.rowsBefore());
    if (claim.total() != Total.COUNT) {
      problems.add(new Problem(0, "", claim.origin() + " is a sum, and these messages have none"));
    } else if (claim.readings().stream().noneMatch(stated -> stated.compareTo(count) == 0)) {
      problems.add(
          new Problem(0, "", claim.origin() + " is not " + count + ", as its messages are"));
    }
  }

  /** One that names another kind may be a lost message's, and its id with it. */
  private void checkHeader(long number, Kind kind) {
    if (header != null) {
      Header.check(
          header,
          List.of(kind.message().name()),
          (path, why) -> problems.add(new Problem(number, "AppHdr/" + path, why)));
    }
  }

  private @Nullable String id() {
    return Stream.ofNullable(header)
        .flatMap(own -> own.texts("BizMsgIdr").stream())
        .filter(text -> !text.isEmpty())
        .findFirst()
        .orElse(null);
  }
}
