package dev.lanternfish.gateway.batch;

import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.gateway.http.BlockingClient;
import dev.lanternfish.net.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/**
 * Opens the batch API that a gateway names.
 *
 * @param environment where the gateways' keys are found
 * @param scratch for the lines that are on their way
 */
public record BatchApis(Transport transport, Map<String, String> environment, Path scratch) {
  public BatchApi open(Gateway gateway) {
    try {
      var http =
          new BatchHttp(
              Files.createDirectories(scratch),
              new BlockingClient(transport, gateway, environment));
      return switch (gateway.api()) {
        case OPENAI -> new OpenAiBatches(http);
        case ANTHROPIC -> new AnthropicBatches(http);
      };
    } catch (IOException e) {
      throw BatchHttp.failure(BatchException.Kind.TRANSIENT, e);
    }
  }
}
