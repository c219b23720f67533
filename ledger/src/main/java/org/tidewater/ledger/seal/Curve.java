package org.tidewater.ledger.seal;

import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.spec.NamedParameterSpec;
import java.security.spec.X509EncodedKeySpec;
import java.security.spec.XECPrivateKeySpec;
import java.util.HexFormat;
import javax.crypto.KeyAgreement;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.wire.ByteReader;

/** The agreement of keys between two cards, or two institutions. */
public final class Curve {
  private static final String CURVE = "X25519";

  /** What comes before the key in its X.509 form. See RFC 8410. */
  private static final String X509_PREFIX = "302a300506032b656e032100";

  private static final CardKey BASE_POINT = new CardKey(9L << 56, 0, 0, 0);

  private Curve() {}

  /** The public half of a private key. */
  public static CardKey publicKey(byte[] scalar) {
    return CardKey.read(new ByteReader(agree(scalar, BASE_POINT)));
  }

  /** Throws {@link IllegalArgumentException} if the other key is worthless. */
  public static byte[] agree(byte[] scalar, CardKey other) {
    byte[] encoded = HexFormat.of().parseHex(X509_PREFIX + other);
    try {
      KeyFactory factory = KeyFactory.getInstance(CURVE);
      KeyAgreement agreement = KeyAgreement.getInstance(CURVE);
      agreement.init(
          factory.generatePrivate(new XECPrivateKeySpec(NamedParameterSpec.X25519, scalar)));
      agreement.doPhase(factory.generatePublic(new X509EncodedKeySpec(encoded)), true);
      return agreement.generateSecret();
    } catch (InvalidKeyException e) {
      throw new IllegalArgumentException("the card's key is one that would keep nothing secret", e);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK has no " + CURVE, e);
    }
  }
}
