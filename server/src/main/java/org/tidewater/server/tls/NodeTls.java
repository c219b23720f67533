package org.tidewater.server.tls;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.ConfigException;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.config.OperatorConfig;

/** A process's TLS 1.3 contexts, and the check of which operator may speak for which host. */
public final class NodeTls {
  private static final String PROTOCOL = "TLSv1.3";

  private final Map<HostId, X509Certificate> authorityOf = new HashMap<>();
  private final Instant expiry;
  private final SslContext accepting;
  private final SslContext dialling;
  private final SslContext api;

  /** Reads the files that the configuration names, relative to {@code folder}. */
  public NodeTls(NodeConfig config, Path folder) throws IOException {
    Path certificateFile = folder.resolve(config.certificate());
    Path keyFile = folder.resolve(config.privateKey());
    X509Certificate certificate = readCertificate(certificateFile);
    expiry = certificate.getNotAfter().toInstant();
    Set<X509Certificate> authorities = new HashSet<>();
    for (Map.Entry<String, OperatorConfig> operator : config.operators().entrySet()) {
      X509Certificate authority = readCertificate(folder.resolve(operator.getValue().authority()));
      authorities.add(authority);
      operator.getValue().hosts().keySet().forEach(host -> authorityOf.put(host, authority));
      if (operator.getKey().equals(config.operator())
          && !OperatorTrust.isIssuedBy(authority, certificate)) {
        throw new ConfigException(
            certificateFile, "out of date, or not issued by " + config.operator(), null);
      }
    }
    if (Files.getPosixFilePermissions(keyFile).contains(PosixFilePermission.OTHERS_READ)) {
      throw new ConfigException(keyFile, "every user can read this key; run chmod 600 on it", null);
    }
    OperatorTrust trust = new OperatorTrust(authorities);
    try {
      SslContextBuilder server =
          SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())
              .protocols(PROTOCOL)
              .trustManager(trust);
      api = server.build();
      accepting = server.clientAuth(ClientAuth.REQUIRE).build();
      dialling =
          SslContextBuilder.forClient()
              .keyManager(certificateFile.toFile(), keyFile.toFile())
              .protocols(PROTOCOL)
              .trustManager(trust)
              .endpointIdentificationAlgorithm(null)
              .build();
    } catch (IllegalArgumentException | SSLException e) {
      throw new ConfigException(keyFile, "not the PKCS #8 key of " + certificateFile, e);
    }
  }

  /** For the peer port. It demands a certificate of this operator or of a neighbour's. */
  public SslContext accepting() {
    return accepting;
  }

  public SslContext dialling() {
    return dialling;
  }

  /** For the API port, where a client proves itself by its credential. */
  public SslContext api() {
    return api;
  }

  /** When this process's certificate runs out. */
  public Instant expiry() {
    return expiry;
  }

  /** Whether the other end of a session is the operator of {@code host}. */
  public boolean speaksFor(SSLSession session, HostId host) {
    X509Certificate authority = authorityOf.get(host);
    try {
      return authority != null
          && session.getPeerCertificates()[0] instanceof X509Certificate certificate
          && OperatorTrust.isIssuedBy(authority, certificate);
    } catch (SSLPeerUnverifiedException e) {
      return false;
    }
  }

  private static X509Certificate readCertificate(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
    } catch (CertificateException e) {
      throw new ConfigException(file, "not an X.509 certificate", e);
    }
  }
}
