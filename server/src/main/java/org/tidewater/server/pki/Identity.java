package org.tidewater.server.pki;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.tidewater.server.disk.PrivateFiles;

/** A certificate and its private key. */
public record Identity(X509Certificate certificate, PrivateKey key) {
  public String certificatePem() throws IOException {
    return pem(certificate);
  }

  /** Writes two new PEM files. Only their owner can read the key. */
  public void write(Path certificateFile, Path keyFile) throws IOException {
    Files.writeString(certificateFile, certificatePem());
    PrivateFiles.write(keyFile, pem(new JcaPKCS8Generator(key, null)));
  }

  @Override
  public String toString() {
    return certificate.getSubjectX500Principal().toString();
  }

  private static String pem(Object value) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(value);
    }
    return text.toString();
  }
}
