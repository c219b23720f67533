package org.tidewater.files.instruct;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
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

/**
 * Reads a file's requests to cancel, hold, release or prioritise, and its status queries. It only
 * notes whether there are instructions among them.
 */
public final class ServiceFile implements Messages.Reader {
  static final List<Messages.Kind> KINDS = Stream.of(Kind.values()).map(Kind::message).toList();

  private final Problems problems = new Problems("file");
  private final NavigableMap<Long, List<ServiceRequest>> requests = new TreeMap<>();
  private final List<Problem> sums = new ArrayList<>();
  private long messages;
  private int instructions;
  private int items;

  /** The header that the next message has. */
  private @Nullable Element header;

  private ServiceFile() {}

  /**
   * Throws a {@link FileException} if it cannot tell what messages the file holds, or which header
   * is whose.
   */
  public static ServiceFile read(byte[] bytes, List<String> ignored) {
    ServiceFile file = new ServiceFile();
    Encoding.checkMark(bytes, file.problems);
    Messages.read(bytes, Sese023.among(KINDS), ignored, file.problems, file);
    if (file.header != null) {
      throw file.problems.stop(0, "no message follows the last header; put each before its own");
    } else if (!file.hasInstructions()) {
      file.sums.forEach(file.problems::add);
    }
    file.problems.throwIfAny();
    return file;
  }

  public boolean hasInstructions() {
    return instructions > 0;
  }

  /** Those of the messages between these two, which are numbered from 1. */
  public List<ServiceRequest> requestsBetween(long after, long before) {
    return requests.subMap(after, false, before, false).values().stream()
        .flatMap(List::stream)
        .toList();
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
    Kind kind =
        Stream.of(Kind.values())
            .filter(one -> one.message().root().equals(message.name()))
            .findAny()
            .orElse(null);
    checkHeader(number, kind == null ? Sese023.KIND : kind.message());
    List<ServiceRequest> asked =
        kind == null
            ? List.of()
            : new ServiceMessage(kind, message, inHeader("BizMsgIdr"), madeMillis()).requests();
    requests.put(number, asked);
    instructions += kind == null ? 1 : 0;
    items += Math.max(1, asked.size());
    header = null;
    if (items > Wire.MAX_BATCH_ITEMS) {
      throw problems.stop(number, "a file has at most " + Wire.MAX_BATCH_ITEMS + " requests");
    }
  }

  @Override
  public void claim(Claim claim) {
    BigDecimal count = BigDecimal.valueOf(messages - claim.rowsBefore());
    if (claim.total() != Total.COUNT) {
      sums.add(new Problem(0, "", claim.origin() + " is a sum, and these messages have none"));
    } else if (claim.readings().stream().noneMatch(stated -> stated.compareTo(count) == 0)) {
      problems.add(
          new Problem(0, "", claim.origin() + " is not " + count + ", as its messages are"));
    }
  }

  /** One that names another kind may be a lost message's, and its id with it. */
  private void checkHeader(long number, Messages.Kind kind) {
    if (header != null) {
      Header.check(
          header,
          List.of(kind.name()),
          (path, why) -> problems.add(new Problem(number, "AppHdr/" + path, why)));
    }
  }

  /** 0 unless it is a time with an offset. The standard's header has it in UTC. */
  private long madeMillis() {
    try {
      return OffsetDateTime.parse(requireNonNullElse(inHeader("CreDt"), ""))
          .toInstant()
          .toEpochMilli();
    } catch (DateTimeException | ArithmeticException _) {
      return 0;
    }
  }

  private @Nullable String inHeader(String name) {
    return Stream.ofNullable(header)
        .flatMap(own -> own.texts(name).stream())
        .filter(text -> !text.isEmpty())
        .findFirst()
        .orElse(null);
  }
}
