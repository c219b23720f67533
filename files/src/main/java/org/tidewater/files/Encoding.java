package org.tidewater.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.Writer;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** Holds a file's bytes to the encoding that is declared for them. */
public final class Encoding {
  private static final byte[] UTF_8_MARK = "\ufeff".getBytes(UTF_8);

  /** What programs take UTF-8 for, when they are not told. */
  private static final List<Charset> LEGACY = List.of(Charset.forName("windows-1252"), ISO_8859_1);

  /** Sound text such as CAFÉ–1 can also be read as UTF-8, but then gives one rare letter. */
  private static final Pattern REPAIRED =
      Pattern.compile("[\\x{80}-\\x{17f}\\x{800}-\\x{10ffff}]|\\P{ASCII}.*\\P{ASCII}");

  private Encoding() {}

  /** Stops at a byte-order mark that the rest belies. */
  public static void checkMark(byte[] bytes, Problems problems) {
    if (hasUtf8Mark(bytes)) {
      check(bytes, UTF_8, "its byte-order mark", problems);
    }
  }

  /** Stops unless the bytes can be in the encoding that {@code origin} declares. */
  public static void check(byte[] bytes, Charset declared, String origin, Problems problems) {
    boolean agrees =
        declared.equals(UTF_8)
            ? decodes(bytes, UTF_8)
            : decodes(bytes, declared) && (isAscii(bytes) || !decodes(bytes, UTF_8));
    if (!agrees) {
      throw problems.stop(
          0,
          "%s says that the file is in the encoding %s, but it is %s; save it again, or declare what it is"
              .formatted(origin, declared.name(), decodes(bytes, UTF_8) ? "in UTF-8" : "not"));
    }
  }

  /** Refuses a reference that some program has read or saved in the wrong encoding. */
  public static void refuseGarbled(String text) {
    if (text.indexOf('?') >= 0) {
      throw new IllegalArgumentException(
          "this may be garbled, as programs save a '?' for a letter that their encoding lacks; save the file as \"CSV UTF-8\", or use a reference with no '?'");
    }
    if (text.chars().allMatch(c -> c < 0x80)) {
      return;
    }
    for (Charset legacy : LEGACY) {
      String repaired = new String(text.getBytes(legacy), UTF_8);
      if (legacy.newEncoder().canEncode(text)
          && Arrays.equals(repaired.getBytes(UTF_8), text.getBytes(legacy))
          && REPAIRED.matcher(repaired).find()) {
        throw new IllegalArgumentException(
            "this is %s, garbled by a program that read it in the wrong encoding"
                .formatted(Problems.quote(repaired)));
      }
    }
  }

  private static boolean hasUtf8Mark(byte[] bytes) {
    return Arrays.equals(Arrays.copyOf(bytes, UTF_8_MARK.length), UTF_8_MARK);
  }

  private static boolean isAscii(byte[] bytes) {
    for (byte each : bytes) {
      if (each < 0) {
        return false;
      }
    }
    return true;
  }

  private static boolean decodes(byte[] bytes, Charset charset) {
    try (Reader text =
        new InputStreamReader(new ByteArrayInputStream(bytes), charset.newDecoder())) {
      text.transferTo(Writer.nullWriter());
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
