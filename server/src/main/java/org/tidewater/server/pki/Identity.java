package org.tidewater.server.pki;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.tidewater.server.disk.PrivateFiles;
import org.tidewater.server.trust.PemFiles;

/** A certificate and its private key. */
public record Identity(X509Certificate certificate, PrivateKey key) {
  public static Identity read(Path certificateFile, Path keyFile) throws IOException {
    X509Certificate certificate = PemFiles.read(certificateFile).getFirst();
    return new Identity(certificate, PemFiles.readKey(keyFile, certificate));
  }

  public String certificatePem() throws IOException {
    return pem(List.of(certificate));
  }

  public String keyPem() throws IOException {
    return pem(List.of(new JcaPKCS8Generator(key, null)));
  }

  /** Writes two new PEM files. Only their owner can read the key. */
  public void write(Path certificateFile, Path keyFile) throws IOException {
    Files.writeString(certificateFile, certificatePem());
    PrivateFiles.write(keyFile, keyPem());
  }

  @Override
  public String toString() {
    return certificate.getSubjectX500Principal().toString();
  }

  /** Certificates, one after another. */
  public static String pem(List<?> values) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      for (Object value : values) {
        writer.writeObject(value);
      }
    }
    return text.toString();
  }
}
