package dev.lanternfish.gateway;

import dev.lanternfish.gateway.api.ApiProvider;
import dev.lanternfish.gateway.provider.Provider;

/** Where the call path gets its providers. */
public final class Providers {
  private Providers() {}

  /** For one remote model behind one gateway. */
  public static Provider create() {
    return new ApiProvider();
  }
}
