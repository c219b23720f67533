package org.tidewater.files.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;
import org.tidewater.files.Encoding;
import org.tidewater.files.Problems;

/**
 * The parser decodes all of a file's appended documents as it does the first. This marks the text
 * that a later one may have meant otherwise, which matters only if that text is read.
 */
final class Encodings {
  private static final Pattern NOT_ASCII = Pattern.compile("\\P{ASCII}");

  private final Charset used;
  private final byte[] bytes;
  private final Problems problems;
  private boolean isChecked;
  private boolean declaresUsed;
  private boolean declaresAnother;
  private boolean mayBeUtf8;

  Encodings(XMLStreamReader xml, byte[] bytes, Problems problems) {
    this.used = Charset.forName(xml.getEncoding(), UTF_8);
    this.bytes = bytes;
    this.problems = problems;
    next(xml.getCharacterEncodingScheme());
  }

  /** A document starts. One that declares nothing is UTF-8, or goes on under the first's word. */
  void next(@Nullable String declared) {
    // In UTF-16, a document in another encoding would not even parse.
    boolean wide = "<".getBytes(used).length > 1;
    declaresAnother = !wide && declared != null && !used.equals(Charset.forName(declared, null));
    declaresUsed = !wide && declared != null && !declaresAnother;
    mayBeUtf8 = !wide && declared == null && !used.equals(UTF_8);
  }

  /** The text, with {@link Messages#UNREAD} for any character that is in doubt. */
  String certain(String text) {
    // The parser sees to it that UTF-8 is UTF-8. Most other encodings give any byte a meaning.
    if (declaresUsed && !isChecked && !used.equals(UTF_8) && NOT_ASCII.matcher(text).find()) {
      isChecked = true;
      Encoding.check(bytes, used, "the XML declaration", problems);
    }
    boolean doubted =
        declaresAnother
            || (mayBeUtf8 && new String(text.getBytes(used), UTF_8).indexOf(Messages.UNREAD) < 0);
    return doubted ? NOT_ASCII.matcher(text).replaceAll(String.valueOf(Messages.UNREAD)) : text;
  }
}
