package org.tidewater.server.pki;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.tidewater.api.operator.Certificates;
import org.tidewater.api.operator.Edition;

/** One operator's certificate authority, which signs its processes, its card and its successor. */
public final class Authority {
  public static final Duration PROCESS_LIFE = Duration.ofDays(825);

  public static final Duration AUTHORITY_LIFE = Duration.ofDays(3_650);

  /** So that a machine whose clock is behind accepts a new certificate. */
  private static final Duration BACKDATING = Duration.ofDays(1);

  private static final SecureRandom RANDOM = new SecureRandom();

  private final String operator;
  private final KeyPair keys;
  private final X509Certificate certificate;

  /** Draws a new key. */
  public Authority(String operator) {
    this.operator = operator;
    keys = newKeys();
    certificate = certifyAuthority(keys.getPublic());
  }

  /** One that was made earlier. */
  public Authority(String operator, Identity identity) {
    this.operator = operator;
    certificate = identity.certificate();
    keys = new KeyPair(certificate.getPublicKey(), identity.key());
  }

  /** A link from this authority to its successor, for those who know only this one. */
  public X509Certificate endorse(Authority successor) {
    return certifyAuthority(successor.keys.getPublic());
  }

  /**
   * This authority, limited to these host names and IP addresses. A browser that trusts it does so
   * for no other site.
   */
  public X509Certificate limitedTo(Collection<String> hostNames) {
    List<GeneralSubtree> permitted = new ArrayList<>();
    // A kind of name that is not listed is not limited, so each gets one that no site has. Some
    // verifiers take a process's common name for a host name, so that serves.
    for (String host : Stream.concat(Stream.of("node", "0.0.0.0"), hostNames.stream()).toList()) {
      byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
      permitted.add(
          new GeneralSubtree(
              address == null
                  ? name(host)
                  : new GeneralName(
                      GeneralName.iPAddress,
                      NetUtil.bytesToIpAddress(address) + "/" + Byte.SIZE * address.length)));
    }
    NameConstraints limits = new NameConstraints(permitted.toArray(GeneralSubtree[]::new), null);
    return certifyAuthority(
        keys.getPublic(), builder -> builder.addExtension(Extension.nameConstraints, true, limits));
  }

  private X509Certificate certifyAuthority(PublicKey key) {
    return certifyAuthority(key, _ -> {});
  }

  private X509Certificate certifyAuthority(PublicKey key, Extensions more) {
    return sign(
        distinguishedName("authority").build(),
        key,
        AUTHORITY_LIFE,
        builder ->
            more.addTo(
                builder
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))));
  }

  /** Signs an edition of this operator's card. */
  public Edition sign(Edition edition) {
    try {
      return edition.signed(Certificates.sign(keys.getPrivate(), edition.signedBytes(operator)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign for " + operator, e);
    }
  }

  /** The authority's own certificate, which neighbours and clients are given, and its key. */
  public Identity identity() {
    return new Identity(certificate, keys.getPrivate());
  }

  /** A new identity for a process that clients reach by these host names or IP addresses. */
  public Identity issue(Collection<String> hostNames) {
    return issue(hostNames, 0, PROCESS_LIFE);
  }

  /** The same, for an operator whose card is at that edition. */
  public Identity issue(Collection<String> hostNames, int edition, Duration life) {
    return issue(hostNames, edition, edition, life);
  }

  /** {@code placed} is the edition that last moved its hosts. */
  public Identity issue(Collection<String> hostNames, int edition, int placed, Duration life) {
    KeyPair subject = newKeys();
    GeneralNames names =
        new GeneralNames(hostNames.stream().map(Authority::name).toArray(GeneralName[]::new));
    ExtendedKeyUsage purposes =
        new ExtendedKeyUsage(
            List.of(KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth)
                .toArray(KeyPurposeId[]::new));
    X509Certificate issued =
        sign(
            distinguishedName("node")
                .addRDN(BCStyle.OU, Certificates.EDITION_UNIT + edition)
                .addRDN(BCStyle.OU, Certificates.PLACE_UNIT + placed)
                .build(),
            subject.getPublic(),
            life,
            builder ->
                builder
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, purposes)
                    .addExtension(Extension.subjectAlternativeName, false, names));
    return new Identity(issued, subject.getPrivate());
  }

  private interface Extensions {
    void addTo(X509v3CertificateBuilder builder) throws IOException;
  }

  private X509Certificate sign(
      X500Name name, PublicKey subject, Duration life, Extensions extensions) {
    Instant now = Instant.now();
    X509v3CertificateBuilder builder =
        new JcaX509v3CertificateBuilder(
            distinguishedName("authority").build(),
            new BigInteger(127, RANDOM).add(BigInteger.ONE),
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(life)),
            name,
            subject);
    try {
      JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
      builder.addExtension(
          Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(subject));
      builder.addExtension(
          Extension.authorityKeyIdentifier,
          false,
          identifiers.createAuthorityKeyIdentifier(keys.getPublic()));
      extensions.addTo(builder);
      PrivateKey key = keys.getPrivate();
      return new JcaX509CertificateConverter()
          .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot issue a certificate for " + operator, e);
    }
  }

  private X500NameBuilder distinguishedName(String role) {
    return new X500NameBuilder().addRDN(BCStyle.O, operator).addRDN(BCStyle.CN, role);
  }

  private static GeneralName name(String host) {
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    return address == null
        ? new GeneralName(GeneralName.dNSName, host)
        : new GeneralName(GeneralName.iPAddress, NetUtil.bytesToIpAddress(address));
  }

  private static KeyPair newKeys() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK has no P-256", e);
    }
  }
}
