package org.tidewater.api.operator;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tidewater.protocol.wire.Sha256;

/** Certificates, keys and signatures, with the JDK alone. */
public final class Certificates {
  /** A process's certificate has the card's edition at its issue, as this unit of its subject. */
  public static final String EDITION_UNIT = "edition ";

  /** And the edition that gave its machine its place, which is 0 for the place's first. */
  public static final String PLACE_UNIT = "placed ";

  private static final Pattern EDITION = Pattern.compile("OU=" + EDITION_UNIT + "(\\d{1,9})");
  private static final Pattern PLACE = Pattern.compile("OU=" + PLACE_UNIT + "(\\d{1,9})");

  private Certificates() {}

  public static String encode(X509Certificate certificate) {
    try {
      return Base64.getEncoder().encodeToString(certificate.getEncoded());
    } catch (CertificateEncodingException e) {
      throw new IllegalStateException("a certificate that was parsed can be encoded", e);
    }
  }

  public static X509Certificate decode(String base64) {
    try {
      InputStream in = new ByteArrayInputStream(Base64.getDecoder().decode(base64));
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
    } catch (CertificateException | IllegalArgumentException e) {
      throw new IllegalArgumentException("an authority is an X.509 certificate, in Base64", e);
    }
  }

  public static String serial(X509Certificate certificate) {
    return certificate.getSerialNumber().toString(16);
  }

  /** Its SHA-256, for two people to compare. */
  public static String fingerprint(String base64) {
    return HexFormat.of().formatHex(Sha256.newDigest().digest(Base64.getDecoder().decode(base64)));
  }

  /** The host names and IP addresses by which clients may reach its bearer. */
  public static Set<String> names(X509Certificate certificate) {
    try {
      return Stream.ofNullable(certificate.getSubjectAlternativeNames())
          .flatMap(Collection::stream)
          .map(name -> name.get(1).toString().toLowerCase(Locale.ROOT))
          .collect(Collectors.toCollection(TreeSet::new));
    } catch (CertificateParsingException e) {
      throw new IllegalArgumentException("a certificate's names cannot be read", e);
    }
  }

  public static int edition(X509Certificate certificate) {
    return unit(EDITION, certificate).orElse(0);
  }

  /** A certificate that does not say is taken to know of every move up to its edition. */
  static int placed(X509Certificate certificate) {
    return unit(PLACE, certificate).orElse(edition(certificate));
  }

  private static OptionalInt unit(Pattern pattern, X509Certificate certificate) {
    Matcher unit = pattern.matcher(certificate.getSubjectX500Principal().getName());
    return unit.find() ? OptionalInt.of(Integer.parseInt(unit.group(1))) : OptionalInt.empty();
  }

  /** Names prove nothing here, since any authority can put any name in a certificate. */
  public static boolean isIssuedBy(X509Certificate authority, X509Certificate certificate) {
    if (!authority.getSubjectX500Principal().equals(certificate.getIssuerX500Principal())) {
      return false;
    }
    try {
      authority.checkValidity();
      certificate.checkValidity();
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  /** Whether one of these signed the first certificate, or signed its signer as a successor. */
  public static boolean leadsTo(List<X509Certificate> chain, List<X509Certificate> authorities) {
    for (int at = 0; at < chain.size(); at++) {
      X509Certificate certificate = chain.get(at);
      if (authorities.stream().anyMatch(ca -> isIssuedBy(ca, certificate))) {
        return isUnbroken(chain.subList(0, at + 1));
      }
    }
    return false;
  }

  private static boolean isUnbroken(List<X509Certificate> chain) {
    for (int at = 1; at < chain.size(); at++) {
      X509Certificate signer = chain.get(at);
      if (signer.getBasicConstraints() < 0 || !isIssuedBy(signer, chain.get(at - 1))) {
        return false;
      }
    }
    return true;
  }

  /** Returns Base64. */
  public static String sign(PrivateKey key, byte[] message) throws GeneralSecurityException {
    Signature signer = signatureFor(key);
    signer.initSign(key);
    signer.update(message);
    return Base64.getEncoder().encodeToString(signer.sign());
  }

  public static boolean verifies(X509Certificate signer, byte[] message, String signature) {
    try {
      Signature verifier = signatureFor(signer.getPublicKey());
      verifier.initVerify(signer.getPublicKey());
      verifier.update(message);
      return verifier.verify(Base64.getDecoder().decode(signature));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      return false;
    }
  }

  private static Signature signatureFor(Key key) throws GeneralSecurityException {
    return Signature.getInstance(
        switch (key.getAlgorithm()) {
          case "EC" -> "SHA256withECDSA";
          case "RSA" -> "SHA256withRSA";
          default -> key.getAlgorithm();
        });
  }
}
