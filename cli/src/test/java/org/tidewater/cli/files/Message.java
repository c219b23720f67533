package org.tidewater.cli.files;

import static java.util.stream.Collectors.joining;

import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathFactory;
import org.tidewater.files.iso.Writer;
import org.xml.sax.InputSource;

/** One message that the ledger wrote. */
record Message(String xml) {
  /** The text at the first element whose path ends so. */
  String at(String path) {
    return evaluate("//" + path);
  }

  /** The processing status, and its first reason's code. */
  String status() {
    return (evaluate("name(//PrcgSts/*)")
            + " "
            + at("PrcgSts//*[name()='Cd' or name()='Id'][not(*)]"))
        .strip();
  }

  private String evaluate(String expression) {
    try {
      return XPathFactory.newDefaultInstance()
          .newXPath()
          .evaluate(
              expression,
              DocumentBuilderFactory.newDefaultInstance()
                  .newDocumentBuilder()
                  .parse(new InputSource(new StringReader(xml))));
    } catch (Exception e) {
      throw new AssertionError(xml, e);
    }
  }

  /** The texts at these paths, separated by spaces. */
  String atEach(String... paths) {
    return Stream.of(paths).map(this::at).collect(joining(" ")).strip();
  }

  /** Each element of that name, as a message of its own. */
  List<Message> each(String name) {
    return Pattern.compile("<%1$s>.*?</%1$s>".formatted(name))
        .matcher(xml)
        .results()
        .map(found -> new Message(found.group()))
        .toList();
  }

  /** Such as sese.024. */
  String kind() {
    return xml.replaceFirst(".*?xsd:(\\w+\\.\\d+).*", "$1");
  }

  /** Each is held to its schema. */
  static List<Message> allIn(String file) throws Exception {
    List<Message> messages = new ArrayList<>();
    for (String xml : Writer.messagesOf(file)) {
      IsoSchemas.validate(xml);
      messages.add(new Message(xml));
    }
    return messages;
  }
}
