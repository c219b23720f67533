package org.tidewater.files.iso;

import static java.util.stream.Collectors.joining;

import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.exc.WstxLazyException;
import com.ctc.wstx.stax.WstxInputFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import javax.xml.XMLConstants;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;
import org.tidewater.files.Claim;
import org.tidewater.files.Problem;
import org.tidewater.files.Problems;

/**
 * Finds each message of a file, whatever wraps it, and hands them over one at a time. No DTD is
 * read, so no entity can be declared or loaded.
 */
public final class Messages {
  /** Stands for each character of a text whose encoding is in doubt. */
  public static final char UNREAD = '\ufffd';

  private static final int MAX_DEPTH = 32;
  private static final int MAX_ELEMENTS_IN_MESSAGE = 10_000;
  private static final int MAX_ATTRIBUTES = 32;
  private static final int MAX_TEXT_LENGTH = 16 << 10;
  private static final int MAX_REASON_LENGTH = 200;
  private static final Pattern BUSINESS_MESSAGE =
      Pattern.compile(":(?!head)[a-z]{4}\\.\\d{3}\\.\\d{3}\\.\\d{2}$");

  /** How ISO 20022 names its requests and reports on securities, for those with no namespace. */
  private static final Pattern MESSAGE_NAME = Pattern.compile("Scties[A-Z]\\w*(Req|Advc|Conf|Rpt)");

  /**
   * A kind of message, in any version.
   *
   * @param name such as {@code sese.023}
   * @param root the element that a Document of that kind holds
   */
  public record Kind(String name, String root) {}

  /** Takes a file's parts in their order. */
  public interface Reader {
    void message(long number, Element message);

    /** A business header, which has been checked. */
    default void header(Element header) {}

    /** A total that a wrapper states, after the last message in it. */
    void claim(Claim claim);
  }

  private final List<Kind> kinds;
  private final Reader reader;
  private final XMLStreamReader xml;
  private final Encodings encodings;
  private final Problems problems;
  private final Wrappers wrappers;
  private long number;
  private int elements;

  /** The headers outside any wrapper, and how many messages came before the last of them. */
  private long bareHeaders;

  private long beforeBareHeader = -1;
  private boolean headersLead;

  private Messages(
      byte[] bytes, List<Kind> kinds, List<String> ignored, Problems problems, Reader reader)
      throws XMLStreamException {
    this.kinds = kinds;
    this.reader = reader;
    this.wrappers = new Wrappers(ignored, problems, reader::claim);
    this.xml = new BoundedReader(factory(), bytes);
    this.encodings = new Encodings(xml, bytes, problems);
    this.problems = problems;
  }

  /**
   * Gives the reader each message and its number. A message of another kind is a problem.
   *
   * @param ignored elements of a wrapper that the user says have no bearing on settlement
   */
  public static void read(
      byte[] bytes, List<Kind> kinds, List<String> ignored, Problems problems, Reader reader) {
    try {
      new Messages(bytes, kinds, ignored, problems, reader).scan();
    } catch (XMLStreamException | WstxLazyException e) {
      throw problems.stop(0, explain(e));
    }
  }

  private void scan() throws XMLStreamException {
    while (xml.hasNext()) {
      switch (xml.next()) {
        case XMLStreamConstants.DTD ->
            throw problems.stop(0, "a DOCTYPE is not allowed, as no DTD or entity is ever loaded");
        case XMLStreamConstants.START_DOCUMENT -> encodings.next(xml.getCharacterEncodingScheme());
        case XMLStreamConstants.CHARACTERS -> wrappers.text(xml.getText().strip(), number);
        case XMLStreamConstants.START_ELEMENT -> enter();
        case XMLStreamConstants.END_ELEMENT -> wrappers.leave(number);
        default -> {}
      }
    }
    wrappers.finish();
    if (number == 0) {
      throw problems.stop(
          0, "there is no %s message (%s) in this XML".formatted(any(Kind::name), any(Kind::root)));
    }
    // A header may end a file in which every message has its own behind it.
    if (beforeBareHeader == number && (headersLead || bareHeaders != number)) {
      throw problems.stop(
          number + 1, "no message follows this header, so the file may have been cut off");
    }
  }

  private void enter() throws XMLStreamException {
    String name = xml.getLocalName();
    if (name.equals("Document")) {
      document();
    } else if (Header.NAMES.contains(name) || name.equals(Header.COPY)) {
      header();
    } else if (kindOf(name) != null || (isOtherMessage() && !wrappers.ignores(name))) {
      offer();
    } else {
      wrappers.enter(name, number);
      for (Element attribute : attributes()) {
        wrappers.value(attribute.name().substring(1), attribute.text(), number);
      }
    }
  }

  private @Nullable Kind kindOf(String root) {
    for (Kind kind : kinds) {
      if (kind.root().equals(root)) {
        return kind;
      }
    }
    return null;
  }

  private String any(Function<Kind, String> part) {
    return kinds.stream().map(part).collect(joining(" or "));
  }

  /** All that a Document holds is taken for a message, so none of it is passed over. */
  private void document() throws XMLStreamException {
    long before = number;
    for (int event = xml.next(); event != XMLStreamConstants.END_ELEMENT; event = xml.next()) {
      if (event == XMLStreamConstants.START_ELEMENT) {
        offer();
      } else if (event == XMLStreamConstants.CHARACTERS && !xml.isWhiteSpace()) {
        problems.add(
            new Problem(
                ++number,
                "",
                "this Document holds text, such as CDATA or base64; give its message as plain XML"));
      }
    }
    if (number == before) {
      problems.add(new Problem(++number, "", "this Document is empty"));
    }
  }

  /** Its faults go under the next message's number. Any one of them stops the whole file. */
  private void header() throws XMLStreamException {
    if (wrappers.isEmpty()) {
      bareHeaders++;
      beforeBareHeader = number;
      headersLead |= number == 0;
    }
    elements = 0;
    Element found = element();
    // A wrapper may keep the mark of a copy in a header of its own design.
    boolean bare = found.name().equals(Header.COPY);
    String above = bare ? "" : found.name() + "/";
    Header.check(
        bare ? new Element("", "", List.of(found)) : found,
        kinds.stream().map(Kind::name).toList(),
        (path, why) -> problems.add(new Problem(number + 1, above + path, why)));
    reader.header(found);
  }

  /** Such as a request to cancel, standing in a wrapper with no Document around it. */
  private boolean isOtherMessage() {
    String namespace = Objects.requireNonNullElse(xml.getNamespaceURI(), "");
    return MESSAGE_NAME.matcher(xml.getLocalName()).matches()
        || (kinds.stream().noneMatch(kind -> namespace.contains(kind.name()))
            && BUSINESS_MESSAGE.matcher(namespace).find());
  }

  private void offer() throws XMLStreamException {
    number++;
    elements = 0;
    String namespace = Objects.requireNonNullElse(xml.getNamespaceURI(), "");
    Element message = element();
    Kind kind = kindOf(message.name());
    if (kind != null && (namespace.isEmpty() || namespace.contains(kind.name()))) {
      reader.message(number, message);
    } else {
      String found =
          Problems.quote(message.name())
              + " of "
              + Problems.quote(namespace.substring(namespace.lastIndexOf(':') + 1));
      problems.add(
          new Problem(number, "", "expected a " + any(Kind::name) + " message, not " + found));
    }
  }

  private Element element() throws XMLStreamException {
    if (++elements > MAX_ELEMENTS_IN_MESSAGE) {
      throw problems.stop(number, "a message has at most " + MAX_ELEMENTS_IN_MESSAGE + " elements");
    }
    String name = xml.getLocalName();
    List<Element> children = attributes();
    String text = "";
    for (int event = xml.next(); event != XMLStreamConstants.END_ELEMENT; event = xml.next()) {
      if (event == XMLStreamConstants.START_ELEMENT) {
        children.add(element());
      } else if (event == XMLStreamConstants.CHARACTERS && !xml.isWhiteSpace()) {
        text = text.isEmpty() ? xml.getText() : text + xml.getText();
      }
      if (text.length() > MAX_TEXT_LENGTH) {
        throw problems.stop(number, "a text has at most " + MAX_TEXT_LENGTH + " characters");
      }
    }
    return new Element(name, encodings.certain(text.strip()), children);
  }

  private List<Element> attributes() {
    List<Element> attributes = new ArrayList<>();
    for (int i = 0; i < xml.getAttributeCount(); i++) {
      if (!XMLConstants.W3C_XML_SCHEMA_INSTANCE_NS_URI.equals(xml.getAttributeNamespace(i))) {
        attributes.add(
            new Element(
                "@" + xml.getAttributeLocalName(i), xml.getAttributeValue(i).strip(), List.of()));
      }
    }
    return attributes;
  }

  private static String explain(Exception failure) {
    Throwable cause = failure instanceof WstxLazyException ? failure.getCause() : failure;
    String where =
        cause instanceof XMLStreamException parse && parse.getLocation() != null
            ? " at line " + parse.getLocation().getLineNumber()
            : "";
    String reason = String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
    return "the XML cannot be read"
        + where
        + ": "
        + reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH));
  }

  private static XMLInputFactory factory() {
    XMLInputFactory factory = new WstxInputFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
    factory.setProperty(XMLInputFactory.IS_COALESCING, true);
    // Systems often just append messages, or put a header before its document, with no wrapper.
    factory.setProperty(
        WstxInputProperties.P_INPUT_PARSING_MODE, WstxInputProperties.PARSING_MODE_DOCUMENTS);
    factory.setProperty(WstxInputProperties.P_MAX_ELEMENT_DEPTH, MAX_DEPTH);
    factory.setProperty(WstxInputProperties.P_MAX_ATTRIBUTES_PER_ELEMENT, MAX_ATTRIBUTES);
    factory.setProperty(WstxInputProperties.P_MAX_ATTRIBUTE_SIZE, MAX_TEXT_LENGTH);
    factory.setProperty(WstxInputProperties.P_MAX_TEXT_LENGTH, MAX_TEXT_LENGTH);
    return factory;
  }
}
