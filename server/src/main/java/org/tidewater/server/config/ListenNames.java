package org.tidewater.server.config;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Many systems map their own name to a loopback address, as Debian does to 127.0.1.1. A process
 * that listened there would look well, and no other machine could reach it.
 */
public final class ListenNames {
  private static final Logger LOG = LoggerFactory.getLogger(ListenNames.class);

  private ListenNames() {}

  /** Refuses such a name, unless every host that the process knows is on loopback too. */
  public static void check(NodeConfig config, Path configFile) throws ConfigException {
    for (int number = 0; number < config.loops().size(); number++) {
      LoopConfig loop = config.loops().get(number);
      check("loops[" + number + "].peerListen", loop.peerListen(), config.operators(), configFile);
      check("loops[" + number + "].apiListen", loop.apiListen(), config.operators(), configFile);
    }
  }

  public static void check(
      String setting, Address listen, Map<String, OperatorConfig> operators, Path configFile)
      throws ConfigException {
    String name = listen.host();
    boolean deliberate =
        name.equalsIgnoreCase("localhost")
            || NetUtil.isValidIpV4Address(name)
            || NetUtil.isValidIpV6Address(name);
    if (deliberate || !isLoopback(listen)) {
      return;
    }
    String problem =
        "%s: this machine resolves %s to the loopback address %s, which no other machine can reach"
            .formatted(setting, name, listen.resolve().getAddress().getHostAddress());
    if (!operators.values().stream()
        .flatMap(operator -> operator.hosts().values().stream())
        .allMatch(ListenNames::isLoopback)) {
      throw new ConfigException(
          configFile,
          problem + "; put this machine's address or 0.0.0.0 there, or correct /etc/hosts",
          null);
    }
    LOG.warn("{}", problem);
  }

  private static boolean isLoopback(Address address) {
    InetAddress found = address.resolve().getAddress();
    return found != null && found.isLoopbackAddress();
  }
}
