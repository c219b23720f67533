package org.tidewater.rigs.bench;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import org.tidewater.cli.layout.DriversKey;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.server.config.Address;
import org.tidewater.server.pki.Identity;

/** A driver holds operators' tokens, so it and its lead each prove that they have the same key. */
final class DriverTls {
  private static final int CONNECT_MILLIS = 10_000;

  private final SSLContext context;

  DriverTls(NetworkFolder folder) throws IOException {
    DriversKey files = new DriversKey(folder);
    Identity shared = files.identity();
    var made =
        SslContextBuilder.forServer(shared.key(), shared.certificate())
            .trustManager(files.authority().toFile())
            .sslProvider(SslProvider.JDK)
            .build();
    context = ((JdkSslContext) made).context();
  }

  ServerSocket listen(Address address) throws IOException {
    var socket = (SSLServerSocket) context.getServerSocketFactory().createServerSocket();
    try {
      socket.setEnabledProtocols(new String[] {"TLSv1.3"});
      socket.setNeedClientAuth(true);
      socket.bind(address.resolve());
      return socket;
    } catch (IOException e) {
      socket.close();
      throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
  }

  Socket dial(String address) throws IOException {
    Socket socket = context.getSocketFactory().createSocket();
    try {
      socket.connect(Address.parse(address).resolve(), CONNECT_MILLIS);
      return socket;
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }
}
