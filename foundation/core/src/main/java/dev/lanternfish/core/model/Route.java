package dev.lanternfish.core.model;

/**
 * One way to a model: a gateway, what the model is called there, and what it costs there.
 *
 * @param fallback whether it is used only while the model's other routes are down
 */
public record Route(Gateway gateway, String remoteName, Prices prices, boolean fallback) {
  public String gatewayName() {
    return gateway.name();
  }
}
