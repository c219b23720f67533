package org.tidewater.cli.files;

import static org.assertj.core.api.Assertions.assertThat;

import jakarta.xml.bind.JAXBContext;
import jakarta.xml.bind.SchemaOutputResolver;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.transform.Result;
import javax.xml.transform.Source;
import javax.xml.transform.stream.StreamResult;
import javax.xml.transform.stream.StreamSource;
import javax.xml.validation.Schema;
import javax.xml.validation.SchemaFactory;

/**
 * Validates messages. ISO's own schemas are not in this repository, so each is derived from
 * Prowide's classes, which have the elements and their order, but no codes, lengths or patterns.
 * {@code -Diso.schemas=FOLDER} uses ISO's instead, where that folder has one.
 */
final class IsoSchemas {
  private static final Pattern VERSION = Pattern.compile("xsd:([a-z]{4}\\.[\\d.]+)");
  private static final Map<String, Schema> LOADED = new HashMap<>();

  private IsoSchemas() {}

  /** Throws if this Document is not valid. */
  static void validate(String document) throws Exception {
    Matcher version = VERSION.matcher(document);
    assertThat(version.find()).as(document).isTrue();
    if (!LOADED.containsKey(version.group(1))) {
      LOADED.put(version.group(1), load(version.group(1)));
    }
    LOADED
        .get(version.group(1))
        .newValidator()
        .validate(new StreamSource(new StringReader(document)));
  }

  private static Schema load(String version) throws Exception {
    SchemaFactory factory = SchemaFactory.newDefaultInstance();
    String folder = System.getProperty("iso.schemas");
    if (folder != null && Files.exists(Path.of(folder, version + ".xsd"))) {
      return factory.newSchema(Path.of(folder, version + ".xsd").toFile());
    }
    String name =
        "com.prowidesoftware.swift.model.mx.Mx"
            + Character.toUpperCase(version.charAt(0))
            + version.substring(1).replace(".", "");
    List<StringWriter> parts = new ArrayList<>();
    JAXBContext.newInstance(Class.forName(name))
        .generateSchema(
            new SchemaOutputResolver() {
              @Override
              public Result createOutput(String namespace, String file) {
                parts.add(new StringWriter());
                StreamResult result = new StreamResult(parts.getLast());
                result.setSystemId(file);
                return result;
              }
            });
    // Prowide shares its types among versions, so they come with no namespace.
    StringBuilder types = new StringBuilder();
    for (StringWriter part : parts) {
      types.append(
          part.toString()
              .replaceAll("(?s)<\\?xml.*?<xs:schema[^>]*>|</xs:schema>|<xs:import[^>]*>", "")
              .replaceAll("\\btns:| form=\"\\w+\"", ""));
    }
    String namespace = "urn:iso:std:iso:20022:tech:xsd:" + version;
    Source whole =
        new StreamSource(
            new StringReader(
                """
                <xs:schema xmlns:xs="http://www.w3.org/2001/XMLSchema" xmlns="%1$s"
                    targetNamespace="%1$s" elementFormDefault="qualified">%2$s</xs:schema>
                """
                    .formatted(namespace, types)));
    return factory.newSchema(whole);
  }
}
