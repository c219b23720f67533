package org.tidewater.cli.layout;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.tidewater.api.operator.Cards;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.Address;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.Credential;
import org.tidewater.server.config.CredentialList;
import org.tidewater.server.config.KeptBy;
import org.tidewater.server.config.LedgerKeys;
import org.tidewater.server.config.LoopConfig;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.config.OperatorConfig;
import org.tidewater.server.config.StoreSettings;
import org.tidewater.server.disk.PrivateFiles;
import org.tidewater.server.pki.Identity;
import org.tidewater.server.trust.Known;

/** All that one process needs, and nothing else. */
public record NodeFolder(Path path) {
  /** A configuration that names this folder's usual files. */
  public static NodeConfig config(
      String operator,
      Map<String, OperatorConfig> operators,
      List<LoopConfig> loops,
      Settings settings) {
    return new NodeConfig(
        NodeConfig.VERSION,
        operator,
        "node.crt",
        "node.key",
        "credentials.json",
        NetworkFolder.DATA,
        operators,
        loops,
        settings.ladder(),
        settings.limits(),
        settings.tuning(),
        null);
  }

  public static OperatorConfig trusting(String operator, Map<HostId, Address> hosts) {
    return new OperatorConfig("trust/" + operator + ".crt", hosts);
  }

  /** {@code authorities} gives the CA certificate of each operator that the configuration names. */
  public void write(
      NodeConfig config,
      Identity identity,
      Function<String, X509Certificate> authorities,
      List<Credential> allowed,
      LedgerKeys keys)
      throws IOException {
    PrivateFiles.createDirectories(path);
    new Known(path).noteFounder();
    identity.write(path.resolve(config.certificate()), path.resolve(config.privateKey()));
    for (Map.Entry<String, OperatorConfig> trusted : config.operators().entrySet()) {
      Files.writeString(
          place(path, trusted.getValue().authority()),
          Identity.pem(List.of(authorities.apply(trusted.getKey()))));
    }
    PrivateFiles.write(
        path.resolve(config.credentials()),
        ConfigFiles.toJson(new CredentialList(CredentialList.VERSION, allowed)));
    PrivateFiles.write(path.resolve(LedgerKeys.FILE), ConfigFiles.toJson(keys));
    Files.writeString(path.resolve(NetworkFolder.CONFIG), ConfigFiles.toJson(config));
  }

  /** Starts a successor's folder with all but the certificate's key and the data. */
  public void copyTo(Path target, NodeConfig config) throws IOException {
    if (Files.isDirectory(path.resolve(Known.FOLDER))) {
      try (Stream<Path> files = Files.walk(path.resolve(Known.FOLDER))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          if (!file.endsWith(Known.FOUNDER)) {
            copy(path.relativize(file).toString(), target);
          }
        }
      }
    }
    copySettingsTo(target, config);
  }

  /** The same, without what the process has learned. */
  void copySettingsTo(Path target, NodeConfig config) throws IOException {
    List<String> names =
        new ArrayList<>(
            List.of(
                config.certificate(),
                config.credentials(),
                NetworkFolder.JVM_OPTIONS,
                LedgerKeys.FILE,
                KeptBy.FILE,
                StoreSettings.FILE,
                Cards.GIVEN));
    config.operators().values().forEach(operator -> names.add(operator.authority()));
    for (String name : names) {
      copy(name, target);
    }
    Files.writeString(place(target, NetworkFolder.CONFIG), ConfigFiles.toJson(config));
  }

  private void copy(String name, Path target) throws IOException {
    // A name that leads out of the folder would lead out of the copy too.
    if (Files.exists(path.resolve(name)) && target.resolve(name).normalize().startsWith(target)) {
      Files.copy(
          path.resolve(name),
          place(target, name),
          StandardCopyOption.COPY_ATTRIBUTES,
          StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private static Path place(Path folder, String name) throws IOException {
    Path file = folder.resolve(name);
    PrivateFiles.createDirectories(requireNonNull(file.getParent()));
    return file;
  }
}
