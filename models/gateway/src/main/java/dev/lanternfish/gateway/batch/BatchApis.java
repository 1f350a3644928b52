package dev.lanternfish.gateway.batch;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.gateway.http.BlockingClient;
import dev.lanternfish.gateway.http.BlockingCredentials;
import dev.lanternfish.net.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** Opens the batch API that a gateway names. Thread-safe. */
public final class BatchApis {
  /** Longer than any step of a batch may take. */
  private static final Duration CREDENTIALS_KEPT = Duration.ofHours(2);

  private final LoadingCache<Gateway, BlockingCredentials> credentials;
  private final Path scratch;

  /**
   * @param environment where the gateways' keys are found
   * @param scratch for the lines that are on their way
   */
  public BatchApis(Transport transport, Map<String, String> environment, Path scratch) {
    this.scratch = scratch;
    credentials =
        CacheBuilder.newBuilder()
            .expireAfterAccess(CREDENTIALS_KEPT)
            .<Gateway, BlockingCredentials>removalListener(
                idle -> requireNonNull(idle.getValue()).close())
            .build(
                CacheLoader.from(
                    gateway -> new BlockingCredentials(transport, gateway, environment)));
  }

  public BatchApi open(Gateway gateway) {
    try {
      var http =
          new BatchHttp(
              Files.createDirectories(scratch),
              new BlockingClient(gateway, credentials.getUnchecked(gateway)));
      return switch (gateway.api()) {
        case OPENAI -> new OpenAiBatches(http);
        case ANTHROPIC -> new AnthropicBatches(http);
      };
    } catch (IOException e) {
      throw BatchHttp.failure(BatchException.Kind.TRANSIENT, e);
    }
  }
}
