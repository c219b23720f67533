package org.tidewater.files.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tidewater.files.Claim;
import org.tidewater.files.Problem;
import org.tidewater.files.Problems;
import org.tidewater.files.Total;

/**
 * The open elements outside any message. Beside its messages, a wrapper may hold headers, trailers
 * and single short values. Anything else could be a message that was not read, and is refused.
 */
final class Wrappers {
  private static final int MAX_NOTE_LENGTH = 140;

  private static final Pattern HEADER =
      Pattern.compile("(?i).*(hdr|header|trlr|trailer|footer)|meta|metadata|manifest|PyldDesc");

  /** These hold long text, and never a message. */
  private static final Set<String> SIGNATURES =
      Set.of("Signature", "Sgntr", "LAU", "BinarySecurityToken");

  private static final Pattern TAG = Pattern.compile("<[\\w:.]+[^<>]*>");
  private static final Pattern BASE_64 =
      Pattern.compile("([A-Za-z0-9+/]{4})+([A-Za-z0-9+/]{2}[A-Za-z0-9+/=]=)?");

  /**
   * A total that is stated in several places. A run of like elements, such as a manifest's entries,
   * gives it in parts. Others, such as a header and a trailer, may repeat it.
   */
  private record Stated(String name, BigDecimal sum, @Nullable BigDecimal each) {
    Stated and(Stated other) {
      boolean same = each != null && other.each != null && each.compareTo(other.each) == 0;
      return new Stated(name, sum.add(other.sum), same ? each : null);
    }

    Stated plus(Stated part) {
      BigDecimal both = sum.add(part.sum);
      return new Stated(name, both, each == null || part.each == null ? null : each.add(part.each));
    }
  }

  private static final class Open {
    final String name;
    final long messagesBefore;
    final boolean inHeader;
    final boolean ignored;

    /** By the run of elements, or the attribute, within it that states them. */
    final Map<String, Map<Total, Stated>> stated = new TreeMap<>();

    boolean hasParts;
    boolean hasContent;
    int values;

    /** The first thing in it that was not read. It counts only if this turns out a wrapper. */
    @Nullable Problem unread;

    Open(String name, long messagesBefore, boolean inHeader, boolean ignored) {
      this.name = name;
      this.messagesBefore = messagesBefore;
      this.inHeader = inHeader;
      this.ignored = ignored;
    }

    void add(String part, Total total, Stated figure) {
      stated
          .computeIfAbsent(part, _ -> new EnumMap<>(Total.class))
          .merge(total, figure, Stated::plus);
    }

    Map<Total, Stated> totals() {
      Map<Total, Stated> all = new EnumMap<>(Total.class);
      stated
          .values()
          .forEach(part -> part.forEach((total, one) -> all.merge(total, one, Stated::and)));
      return all;
    }
  }

  private final Deque<Open> open = new ArrayDeque<>(List.of(new Open("", 0, false, false)));
  private final Set<String> ignored;
  private final Problems problems;
  private final Consumer<Claim> claims;

  /** {@code ignored} names the elements that the user says have no bearing on settlement. */
  Wrappers(List<String> ignored, Problems problems, Consumer<Claim> claims) {
    this.ignored = Set.copyOf(ignored);
    this.problems = problems;
    this.claims = claims;
  }

  boolean isEmpty() {
    return open.size() == 1;
  }

  /** Whether the user has said to pass over an element of this name here. */
  boolean ignores(String name) {
    return open.getFirst().ignored || ignored.contains(name);
  }

  /** {@code messages} is how many the file has had so far, here and below. */
  void enter(String name, long messages) {
    Open outer = open.getFirst();
    outer.hasParts = true;
    open.push(
        new Open(
            name,
            messages,
            outer.inHeader || HEADER.matcher(name).matches(),
            ignores(name) || SIGNATURES.contains(name)));
  }

  /** The open element's text, under that element's name, or one of its attributes. */
  void value(String name, String text, long messages) {
    Open element = open.getFirst();
    if (element.ignored || text.isEmpty()) {
      return;
    }
    element.hasContent = true;
    element.values++;
    if (text.length() > MAX_NOTE_LENGTH || holdsXml(text)) {
      problems.add(
          unread(
              element.name, messages, "holds long text, or XML as CDATA, escaped text or base64"));
    }
    Total total = Total.labelled(name);
    if (total != null) {
      state(element, total, name, text);
    }
  }

  void text(String text, long messages) {
    value(open.getFirst().name, text, messages);
  }

  void leave(long messages) {
    Open left = open.pop();
    Open outer = open.getFirst();
    if (left.messagesBefore != messages) {
      close(left);
      return;
    }
    outer.hasContent |= left.hasContent;
    left.totals().forEach((total, stated) -> outer.add(left.name + " " + messages, total, stated));
    boolean isGroup = left.hasContent && (left.hasParts || left.values > 1);
    if (isGroup && !left.inHeader && outer.unread == null) {
      outer.unread = unread(left.name, messages, "is neither a known message nor a header");
    }
  }

  /** The file has ended. */
  void finish() {
    close(open.pop());
  }

  /** A total is about the messages of the nearest element that has any. */
  private void close(Open wrapper) {
    if (wrapper.unread != null) {
      problems.add(wrapper.unread);
    }
    wrapper
        .totals()
        .forEach((total, stated) ->
            claims.accept(
                new Claim(
                    total,
                    stated.each == null ? List.of(stated.sum) : List.of(stated.each, stated.sum),
                    "the file's " + stated.name,
                    wrapper.messagesBefore)));
  }

  private void state(Open element, Total total, String name, String text) {
    try {
      BigDecimal figure = total.parse(text);
      element.add(name, total, new Stated(name, figure, figure));
    } catch (IllegalArgumentException e) {
      problems.add(
          new Problem(
              0, total.parameter(), name + " " + Problems.quote(text) + ": " + e.getMessage()));
    }
  }

  private static boolean holdsXml(String text) {
    String word = text.replaceAll("\\s", "");
    String decoded =
        BASE_64.matcher(word).matches() ? new String(Base64.getDecoder().decode(word), UTF_8) : "";
    return TAG.matcher(text).find() || TAG.matcher(decoded).lookingAt();
  }

  private static Problem unread(String name, long messages, String what) {
    return new Problem(
        messages + 1,
        "",
        ("the element %s %s, and was not read; give each message as plain XML, or if this has no"
                + " bearing on settlement, give --ignore-elements %1$s (ignore_elements in the API)")
            .formatted(Problems.quote(name), what));
  }
}
