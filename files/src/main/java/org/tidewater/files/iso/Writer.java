package org.tidewater.files.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.ctc.wstx.stax.WstxOutputFactory;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.text.PartyCodes;

/** Writes messages as paths and values. Neighbouring paths share the elements that they can. */
public final class Writer {
  private static final String NAMESPACE = "urn:iso:std:iso:20022:tech:xsd:";
  private static final XMLOutputFactory FACTORY = new WstxOutputFactory();
  private static final int MAX_NAME_LENGTH = 70;
  private static final int MAX_REASON_LENGTH = 210;
  private static final Pattern NOT_XML = Pattern.compile("[\\p{Cc}\\p{Cs}\\x{fffe}\\x{ffff}]");

  private interface Step {
    void run() throws XMLStreamException;
  }

  private final XMLStreamWriter xml;
  private final Map<String, String[]> stepsOf = new HashMap<>();
  private List<String> open = new ArrayList<>();

  private Writer(XMLStreamWriter xml) {
    this.xml = xml;
  }

  /** A file that is one bare Document. */
  public static byte[] one(Consumer<Writer> message) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    file(bytes, message);
    return bytes.toByteArray();
  }

  public static void one(OutputStream bytes, Consumer<Writer> message) {
    file(bytes, message);
  }

  /** A file that is any number of Documents, one a line, inside {@code Messages}. */
  public static void many(OutputStream bytes, Consumer<Writer> messages) {
    file(
        bytes,
        out ->
            run(() -> {
              out.xml.writeStartElement("Messages");
              out.xml.writeCharacters("\n");
              messages.accept(out);
              out.xml.writeEndElement();
              out.xml.writeCharacters("\n");
            }));
  }

  /** The messages of what {@link #many(OutputStream, Consumer)} wrote, which has one to a line. */
  public static List<String> messagesOf(String file) {
    return file.lines().filter(line -> line.startsWith("<Document")).toList();
  }

  /** One file of messages that are written already. */
  public static String many(List<String> messages) {
    ByteArrayOutputStream empty = new ByteArrayOutputStream();
    many(empty, _ -> {});
    String lines = messages.stream().map(message -> message + "\n").collect(joining());
    return empty.toString(UTF_8).replace("</Messages>", lines + "</Messages>");
  }

  private static void file(OutputStream bytes, Consumer<Writer> content) {
    run(() -> {
      XMLStreamWriter xml = FACTORY.createXMLStreamWriter(bytes, UTF_8.name());
      xml.writeStartDocument(UTF_8.name(), "1.0");
      xml.writeCharacters("\n");
      content.accept(new Writer(xml));
      xml.close();
    });
  }

  void document(String version, String root, Runnable content) {
    run(() -> {
      xml.writeStartElement("Document");
      xml.writeDefaultNamespace(NAMESPACE + version);
      group(root, content);
      xml.writeEndElement();
      xml.writeCharacters("\n");
    });
  }

  /** A new element at the path, within which the content's paths start. */
  void group(String path, Runnable content) {
    run(() -> {
      start(path);
      List<String> outer = open;
      open = new ArrayList<>();
      content.run();
      closeTo(0);
      open = outer;
      xml.writeEndElement();
    });
  }

  /** Writes nothing for null. */
  void put(String path, @Nullable Object value) {
    if (value != null) {
      run(() -> {
        start(path);
        xml.writeCharacters(value.toString());
        xml.writeEndElement();
      });
    }
  }

  /** An element for each code. Writes nothing for null. */
  void codes(String path, @Nullable List<String> codes) {
    if (codes != null) {
      codes.forEach(code -> group(path, () -> put("Cd", code)));
    }
  }

  /** {@code path} ends in the choice between a number of units and a face amount. */
  void quantity(String path, boolean isFaceAmount, @Nullable String quantity) {
    put(path + (isFaceAmount ? "/FaceAmt" : "/Unit"), quantity);
  }

  void amount(String path, String currency, String amount) {
    run(() -> {
      start(path);
      xml.writeAttribute("Ccy", currency);
      xml.writeCharacters(amount);
      xml.writeEndElement();
    });
  }

  /** A status with its reason's code and text, or with no reason if the code is null. */
  void status(String path, @Nullable String code, @Nullable String text) {
    if (code == null) {
      put(path + "/NoSpcfdRsn", "NORE");
    } else {
      put(path + "/Rsn/Cd/Cd", code);
      put(path + "/Rsn/AddtlRsnInf", text == null ? null : shortened(text));
    }
  }

  /** A reason's text, which may quote a file that is no XML, as a message can hold it. */
  static String shortened(String text) {
    int kept = Math.min(text.codePointCount(0, text.length()), MAX_REASON_LENGTH);
    return NOT_XML.matcher(text.substring(0, text.offsetByCodePoints(0, kept))).replaceAll("?");
  }

  /** A party that trades, by the name that its instruction gave it. Writes nothing for null. */
  void party(String path, @Nullable String name) {
    if (name != null) {
      boolean isBic = PartyCodes.isCode(name) && PartyCodes.BIC.matcher(name).matches();
      put(path + (isBic ? "/Id/AnyBIC" : "/Id/NmAndAdr/Nm"), NOT_XML.matcher(name).replaceAll("?"));
    }
  }

  /** A code of this network's own, where the standard has none that would be true. */
  void proprietary(String path, String code) {
    put(path + "/Id", code);
    put(path + "/Issr", "Tidewater");
  }

  /** A securities account. An alias has the path beside it as its name, where that fits. */
  void account(String path, @Nullable String account) {
    if (account != null) {
      String id = Aliases.id(account, Aliases.MAX_ID_LENGTH);
      put(path + "/Id", id);
      put(path + "/Nm", id.equals(account) || account.length() > MAX_NAME_LENGTH ? null : account);
    }
  }

  private void start(String path) throws XMLStreamException {
    String[] steps = stepsOf.computeIfAbsent(path, whole -> whole.split("/", -1));
    int parents = steps.length - 1;
    int shared = 0;
    while (shared < Math.min(parents, open.size()) && open.get(shared).equals(steps[shared])) {
      shared++;
    }
    closeTo(shared);
    for (int i = shared; i < parents; i++) {
      xml.writeStartElement(steps[i]);
      open.add(steps[i]);
    }
    xml.writeStartElement(steps[parents]);
  }

  private void closeTo(int depth) throws XMLStreamException {
    while (open.size() > depth) {
      open.removeLast();
      xml.writeEndElement();
    }
  }

  private static void run(Step step) {
    try {
      step.run();
    } catch (XMLStreamException e) {
      throw new IllegalStateException("the message could not be written", e);
    }
  }
}
