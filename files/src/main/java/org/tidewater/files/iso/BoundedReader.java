package org.tidewater.files.iso;

import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.util.StreamReaderDelegate;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what the parser has no limit for. It keeps every name that it meets until the file's end,
 * and gathers a tag whole, however long that is.
 */
final class BoundedReader extends StreamReaderDelegate {
  private static final int MAX_NAMES = 10_000;
  private static final int MAX_NAME_LENGTH = 256;
  private static final int MAX_TAG_BYTES = 256 << 10;

  private final Set<String> names = new HashSet<>();
  private int bytesOfEvent;

  BoundedReader(XMLInputFactory factory, byte[] bytes) throws XMLStreamException {
    setParent(factory.createXMLStreamReader(new Metered(bytes)));
  }

  @Override
  public int next() throws XMLStreamException {
    bytesOfEvent = 0;
    int event = super.next();
    if (event == PROCESSING_INSTRUCTION) {
      note(getPITarget());
    } else if (event == START_ELEMENT) {
      note(getPrefix());
      note(getLocalName());
      for (int i = 0; i < getAttributeCount(); i++) {
        note(getAttributeLocalName(i));
      }
      for (int i = 0; i < getNamespaceCount(); i++) {
        note(getNamespacePrefix(i));
        note(getNamespaceURI(i));
      }
    }
    return event;
  }

  private void note(@Nullable String name) throws XMLStreamException {
    if (name != null
        && names.add(name)
        && (names.size() > MAX_NAMES || name.length() > MAX_NAME_LENGTH)) {
      throw new XMLStreamException(
          "a file has at most %d different names, each of at most %d characters"
              .formatted(MAX_NAMES, MAX_NAME_LENGTH));
    }
  }

  private final class Metered extends FilterInputStream {
    Metered(byte[] bytes) {
      super(new ByteArrayInputStream(bytes));
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      if (bytesOfEvent > MAX_TAG_BYTES) {
        throw new IOException("a tag or a comment has at most " + MAX_TAG_BYTES + " bytes");
      }
      int count = super.read(into, offset, length);
      bytesOfEvent += count;
      return count;
    }
  }
}
