package dev.lanternfish.store;

import java.net.URI;
import java.time.Duration;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Makes clients of S3, with their connections, time limits and retries. */
final class S3Clients {
  static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(60);

  private static final int ATTEMPTS = 6;

  /** Large statements can take only half of them. */
  private static final int CONNECTIONS = 2 * AdaptiveLimit.MOST;

  private static final int CONFLICT = 409;
  private static final int DISCONNECTED = 499;

  private S3Clients() {}

  /** One whose connections and timers belong to the process, so that it needs no closing. */
  static S3Client onSharedConnections(S3Settings settings) {
    S3ClientBuilder builder = builder(settings, RequestCounts.OUTSIDE).httpClient(Shared.HTTP);
    builder.overrideConfiguration(
        builder.overrideConfiguration().toBuilder()
            .scheduledExecutorService(Shared.TIMERS)
            .build());
    S3Client client = builder.build();
    return settings.keySource() instanceof S3Settings.KeySource keys
        ? new RenewingClient(client, keys)
        : client;
  }

  private static final class Shared {
    /** So many that a bucket which hangs leaves enough for the others. */
    static final SdkHttpClient HTTP = http().maxConnections(64 * CONNECTIONS).build();

    static final ScheduledThreadPoolExecutor TIMERS =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform()
                .name("s3-timers")
                .daemon()
                .inheritInheritableThreadLocals(false)
                .factory());

    static {
      TIMERS.setRemoveOnCancelPolicy(true);
    }
  }

  /** For a store whose keys all start with this prefix. */
  static S3Client client(S3Settings settings, String prefix) {
    return builder(settings, RequestCounts.ofStore(prefix))
        .httpClientBuilder(http().maxConnections(CONNECTIONS))
        .build();
  }

  private static S3ClientBuilder builder(S3Settings settings, RequestCounts counts) {
    S3ClientBuilder builder =
        S3Client.builder()
            .credentialsProvider(settings.credentials())
            .region(Region.of(settings.region()))
            .defaultsMode(DefaultsMode.STANDARD)
            // Many S3-compatible stores reject the SDK's trailing checksums.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
            .overrideConfiguration(
                options ->
                    options
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .addExecutionInterceptor(new PaddedCompletions())
                        .addExecutionInterceptor(counts)
                        .apiCallAttemptTimeout(ATTEMPT_TIMEOUT)
                        .retryStrategy(
                            AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(ATTEMPTS)
                                .circuitBreakerEnabled(false)
                                .retryOnException(S3Clients::isPassing)
                                .build()));
    URI endpoint = settings.endpoint();
    return endpoint == null ? builder : builder.endpointOverride(endpoint).forcePathStyle(true);
  }

  /**
   * Amazon's answer to a conditional PUT while another for the same key is undecided, or MinIO's
   * when it loses a node in a request.
   */
  private static boolean isPassing(Throwable failure) {
    return failure instanceof S3Exception reply
        && (reply.statusCode() == CONFLICT || reply.statusCode() == DISCONNECTED);
  }

  static Apache5HttpClient.Builder http() {
    return Apache5HttpClient.builder()
        .connectionTimeout(Duration.ofSeconds(3))
        .socketTimeout(Duration.ofSeconds(15))
        .expectContinueEnabled(false)
        .proxyConfiguration(
            ProxyConfiguration.builder()
                .useEnvironmentVariableValues(false)
                .useSystemPropertyValues(false)
                .build());
  }
}
