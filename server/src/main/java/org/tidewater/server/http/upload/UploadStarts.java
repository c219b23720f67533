package org.tidewater.server.http.upload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Wire;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.seal.LedgerKey;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.route.Request;

/**
 * The log's time before an upload began, which its client takes along to another replica. It is
 * encrypted, since it is the time of the last entry and would show a desk when others work.
 */
public final class UploadStarts {
  private final SecureRandom random = new SecureRandom();
  private final Function<LedgerName, LedgerKey> keys;

  public UploadStarts(Function<LedgerName, LedgerKey> keys) {
    this.keys = keys;
  }

  /** Each has a sealer of its own, whose count of nonces would otherwise show others' calls. */
  public String seal(Caller caller, long logMillis) {
    byte[] plain = ByteBuffer.allocate(Long.BYTES).putLong(logMillis).array();
    byte[] sealed = keyOf(caller).sealer(LedgerKey.Use.UPLOAD, random).seal(owner(caller), plain);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(sealed);
  }

  /** Empty unless this is a second copy, whose client never heard what became of the first. */
  OptionalLong of(Request request) {
    String text = request.headers().get(Wire.BEGAN_HEADER);
    if (text == null) {
      return OptionalLong.empty();
    }
    byte[] plain =
        open(request.caller(), text)
            .orElseThrow(() ->
                new ApiException(
                    ErrorCode.INVALID_VALUE,
                    Wire.BEGAN_HEADER,
                    "must be as whoami gave it to this client"));
    return OptionalLong.of(ByteBuffer.wrap(plain).getLong());
  }

  private Optional<byte[]> open(Caller caller, String text) {
    try {
      byte[] sealed = Base64.getUrlDecoder().decode(text);
      return keyOf(caller).opener(LedgerKey.Use.UPLOAD).apply(owner(caller), sealed);
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private LedgerKey keyOf(Caller caller) {
    return keys.apply(caller.replica().name());
  }

  private static byte[] owner(Caller caller) {
    return caller.client().value().getBytes(UTF_8);
  }
}
