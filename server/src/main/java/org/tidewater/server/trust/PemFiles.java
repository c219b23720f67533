package org.tidewater.server.trust;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import org.tidewater.api.operator.Certificates;
import org.tidewater.server.config.ConfigException;

/** Reads certificates and keys from their files. */
public final class PemFiles {
  private static final Pattern PEM_FENCE = Pattern.compile("-----(BEGIN|END) PRIVATE KEY-----");

  private PemFiles() {}

  /** All that a PEM file holds, which is at least one. */
  public static List<X509Certificate> read(Path file) throws IOException {
    String problem = "expected an X.509 certificate, as PEM; copy the file again";
    try (InputStream in = Files.newInputStream(file)) {
      List<X509Certificate> chain =
          CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (chain.isEmpty()) {
        throw new ConfigException(file, problem, null);
      }
      return chain;
    } catch (CertificateException e) {
      throw new ConfigException(file, problem, e);
    }
  }

  /** Reads a PKCS #8 key, which must be that of the certificate. */
  public static PrivateKey readKey(Path file, X509Certificate certificate) throws IOException {
    String problem =
        "not the PKCS #8 key of certificate "
            + Certificates.serial(certificate)
            + "; copy the two files together";
    try {
      String text = PEM_FENCE.matcher(Files.readString(file, ISO_8859_1)).replaceAll("");
      PrivateKey key =
          KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
              .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(text)));
      byte[] sample = new byte[1];
      if (!Certificates.verifies(certificate, sample, Certificates.sign(key, sample))) {
        throw new ConfigException(file, problem, null);
      }
      return key;
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new ConfigException(file, problem, e);
    }
  }
}
