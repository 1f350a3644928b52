package dev.lanternfish.gateway;

import dev.lanternfish.gateway.openai.OpenAiProvider;
import dev.lanternfish.gateway.provider.Provider;

/** Chooses the API that gateways speak. So far there is one. */
public final class Providers {
  private Providers() {}

  /** For one remote model behind one gateway. */
  public static Provider create() {
    return new OpenAiProvider();
  }
}
