package dev.lanternfish.store;

import static java.util.Objects.requireNonNullElse;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.StsClientBuilder;
import software.amazon.awssdk.services.sts.auth.StsWebIdentityTokenFileCredentialsProvider;

/**
 * How to reach S3, by the {@code AWS_*} variables. No profile file is read, and the instance
 * metadata service is asked only if they say so. Nothing is checked until an {@code s3://} name is
 * used.
 */
public final class S3Settings {
  /** For a node or a test that uses no S3. */
  public static final S3Settings NONE = new S3Settings(null, Map.of());

  private final @Nullable URI endpoint;
  private final Map<String, String> environment;
  private final @Nullable KeySource keys;

  /** An access key, with its session's token if it is temporary. */
  public record Keys(String id, String secret, @Nullable String token) {
    private AwsCredentials credentials() {
      return token == null
          ? AwsBasicCredentials.create(id, secret)
          : AwsSessionCredentials.create(id, secret, token);
    }

    @Override
    public String toString() {
      return id;
    }
  }

  /** Keys that another service hands out, and may end without notice. */
  public interface KeySource {
    Keys current();

    /** Makes {@link #current} ask for others, unless it has done so since it gave these. */
    void discard(Keys refused);
  }

  /** Takes the {@code --s3-endpoint} option, if given, and the process's environment. */
  public S3Settings(@Nullable URI endpoint, Map<String, String> environment) {
    this(endpoint, environment, null);
  }

  private S3Settings(
      @Nullable URI endpoint, Map<String, String> environment, @Nullable KeySource keys) {
    this.endpoint = endpoint;
    this.environment = environment;
    this.keys = keys;
  }

  /** With other keys, which are asked for at each request. A null endpoint or region is kept. */
  public S3Settings withKeys(
      KeySource others, @Nullable URI otherEndpoint, @Nullable String otherRegion) {
    return new S3Settings(
        otherEndpoint == null ? endpoint() : otherEndpoint,
        Map.of("AWS_REGION", requireNonNullElse(otherRegion, region())),
        others);
  }

  /** Null stands for Amazon's endpoint in the region. */
  @Nullable URI endpoint() {
    String variable = first("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL");
    return endpoint != null || variable == null ? endpoint : URI.create(variable);
  }

  @Nullable KeySource keySource() {
    return keys;
  }

  String region() {
    String region = first("AWS_REGION", "AWS_DEFAULT_REGION");
    return region == null ? "us-east-1" : region;
  }

  /** A role's credentials are renewed before they expire. */
  AwsCredentialsProvider credentials() {
    if (keys instanceof KeySource given) {
      return () -> given.current().credentials();
    }
    String key = first("AWS_ACCESS_KEY_ID");
    String secret = first("AWS_SECRET_ACCESS_KEY");
    if (key != null && secret != null) {
      return StaticCredentialsProvider.create(
          new Keys(key, secret, first("AWS_SESSION_TOKEN")).credentials());
    }
    String role = first("AWS_ROLE_ARN");
    String tokenFile = first("AWS_WEB_IDENTITY_TOKEN_FILE");
    if (role != null && tokenFile != null) {
      return webIdentity(role, Path.of(tokenFile));
    }
    if (first("AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI")
        != null) {
      return ContainerCredentialsProvider.builder().build();
    }
    if ("false".equalsIgnoreCase(first("AWS_EC2_METADATA_DISABLED"))) {
      return InstanceProfileCredentialsProvider.builder().build();
    }
    throw new SqlException(
        SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
        "S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in every node's environment, or a role: for an EC2 instance's, set AWS_EC2_METADATA_DISABLED=false");
  }

  private AwsCredentialsProvider webIdentity(String role, Path tokenFile) {
    StsClientBuilder sts =
        StsClient.builder()
            .region(Region.of(region()))
            .credentialsProvider(AnonymousCredentialsProvider.create())
            .httpClientBuilder(S3Clients.http());
    String url = first("AWS_ENDPOINT_URL_STS", "AWS_ENDPOINT_URL");
    return StsWebIdentityTokenFileCredentialsProvider.builder()
        .stsClient((url == null ? sts : sts.endpointOverride(URI.create(url))).build())
        .roleArn(role)
        .roleSessionName(requireNonNullElse(first("AWS_ROLE_SESSION_NAME"), "lanternfish"))
        .webIdentityTokenFile(tokenFile)
        .build();
  }

  private @Nullable String first(String... names) {
    for (String name : names) {
      String value = environment.get(name);
      if (value != null && !value.isEmpty()) {
        return value;
      }
    }
    return null;
  }
}
