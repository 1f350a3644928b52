package dev.lanternfish.core.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * One way to a model: a gateway, what the model is called there, and what it costs there.
 *
 * @param fallback whether it is used only while the model's other routes are down
 * @param batchName null unless batches go to a deployment of their own, as at Azure
 */
public record Route(
    Gateway gateway,
    String remoteName,
    Prices prices,
    boolean fallback,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String batchName) {
  public Route(Gateway gateway, String remoteName, Prices prices, boolean fallback) {
    this(gateway, remoteName, prices, fallback, null);
  }

  public String nameInBatches() {
    return batchName == null ? remoteName : batchName;
  }

  public String gatewayName() {
    return gateway.name();
  }
}
