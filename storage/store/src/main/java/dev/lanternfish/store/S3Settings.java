package dev.lanternfish.store;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.net.URI;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/**
 * How to reach S3. Only the {@code AWS_*} variables are read: no profile file, and no instance
 * metadata. Nothing is checked until an {@code s3://} name is used.
 */
public final class S3Settings {
  /** For a node or a test that uses no S3. */
  public static final S3Settings NONE = new S3Settings(null, Map.of());

  private final @Nullable URI endpoint;
  private final Map<String, String> environment;

  /** Takes the {@code --s3-endpoint} option, if given, and the process's environment. */
  public S3Settings(@Nullable URI endpoint, Map<String, String> environment) {
    this.endpoint = endpoint;
    this.environment = environment;
  }

  /** Null stands for Amazon's endpoint in the region. */
  @Nullable URI endpoint() {
    String variable = first("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL");
    return endpoint != null || variable == null ? endpoint : URI.create(variable);
  }

  String region() {
    String region = first("AWS_REGION", "AWS_DEFAULT_REGION");
    return region == null ? "us-east-1" : region;
  }

  AwsCredentials credentials() {
    String key = first("AWS_ACCESS_KEY_ID");
    String secret = first("AWS_SECRET_ACCESS_KEY");
    String token = first("AWS_SESSION_TOKEN");
    if (key == null || secret == null) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in every node's environment");
    }
    return token == null
        ? AwsBasicCredentials.create(key, secret)
        : AwsSessionCredentials.create(key, secret, token);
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
