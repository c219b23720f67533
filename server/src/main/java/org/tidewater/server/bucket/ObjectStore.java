package org.tidewater.server.bucket;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.config.StoreConfig;
import org.tidewater.replica.port.Bucket;
import org.tidewater.replica.seal.LedgerKey;
import org.tidewater.server.config.StoreSettings;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** One process's way to its bucket, in which each ledger has a folder. */
public final class ObjectStore {
  private static final Duration SILENCE = Duration.ofSeconds(10);
  private static final Duration LONGEST_CALL = Duration.ofMinutes(2);
  private static final int PAST_THE_END = 416;

  private final StoreSettings settings;
  private final Duration longestCall;
  private @Nullable S3Client client;

  ObjectStore(StoreSettings settings, Duration longestCall) {
    this.longestCall = longestCall;
    this.settings = settings;
  }

  /** Null if the process has no store. */
  public static @Nullable ObjectStore beside(Path configFile) throws IOException {
    StoreSettings settings = StoreSettings.beside(configFile);
    return settings == null ? null : new ObjectStore(settings, LONGEST_CALL);
  }

  public StoreConfig of(LedgerName ledger, LedgerKey key) {
    return new StoreConfig(
        new Folder(ledger + "/"),
        key.sealer(LedgerKey.Use.STORE, new SecureRandom()),
        (long) settings.historyMib() << 20);
  }

  /**
   * Made at its first use, so that no start waits for its classes. Every setting is given, so it
   * reads no profile and asks no host but the endpoint. Pages are authenticated already, and not
   * every store takes the newer checksums. The JDK's own connections cannot be ended while a write
   * is stuck.
   */
  private synchronized S3Client client() {
    if (client == null) {
      client =
          S3Client.builder()
              .endpointOverride(URI.create(settings.endpoint()))
              .region(Region.of(settings.region()))
              .credentialsProvider(
                  StaticCredentialsProvider.create(
                      AwsBasicCredentials.create(settings.accessKey(), settings.secretKey())))
              .defaultsMode(DefaultsMode.STANDARD)
              .dualstackEnabled(false)
              .fipsEnabled(false)
              .forcePathStyle(true)
              .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
              .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
              .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
              .overrideConfiguration(calls ->
                  calls
                      .defaultProfileFile(ProfileFile.aggregator().build())
                      .retryStrategy(AwsRetryStrategy.standardRetryStrategy())
                      .apiCallTimeout(longestCall))
              .httpClientBuilder(
                  Apache5HttpClient.builder()
                      .connectionTimeout(SILENCE)
                      .socketTimeout(SILENCE)
                      .expectContinueEnabled(false)
                      .proxyConfiguration(
                          ProxyConfiguration.builder()
                              .useEnvironmentVariableValues(false)
                              .useSystemPropertyValues(false)
                              .build()))
              .build();
    }
    return client;
  }

  /** So the call's time limit and retries cover the body too. */
  private static byte[] readWithinTheCall(InputStream body, int length) {
    try {
      return body.readNBytes(length);
    } catch (IOException e) {
      throw RetryableException.create("its reply was cut short", e);
    }
  }

  private IOException failure(RuntimeException cause) {
    return Thread.currentThread().isInterrupted()
        ? new InterruptedIOException("the caller has given up")
        : new IOException(settings + ": " + cause.getMessage(), cause);
  }

  /** Whatever a strange answer makes the library throw, it must not halt the process. */
  private final class Folder implements Bucket {
    private final String prefix;

    Folder(String prefix) {
      this.prefix = prefix;
    }

    @Override
    public void put(String name, byte[] bytes) throws IOException {
      try {
        // Unlike fromBytes, this makes no copy.
        client()
            .putObject(
                put -> put.bucket(settings.bucket()).key(prefix + name),
                RequestBody.fromContentProvider(
                    () -> new ByteArrayInputStream(bytes),
                    bytes.length,
                    "application/octet-stream"));
      } catch (RuntimeException e) {
        throw failure(e);
      }
    }

    @Override
    public byte[] get(String name, long offset, int length) throws IOException {
      String range = "bytes=" + offset + "-" + (offset + length - 1);
      try {
        return client()
            .getObject(
                get -> get.bucket(settings.bucket()).key(prefix + name).range(range),
                (_, body) -> readWithinTheCall(body, length));
      } catch (RuntimeException e) {
        if (e instanceof NoSuchKeyException
            || (e instanceof S3Exception s3 && s3.statusCode() == PAST_THE_END)) {
          return new byte[0];
        }
        throw failure(e);
      }
    }
  }
}
