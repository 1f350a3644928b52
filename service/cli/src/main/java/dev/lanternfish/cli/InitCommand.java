package dev.lanternfish.cli;

import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalogs;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "init",
    description = "Make a new store in an empty place. An existing store is left as it is.")
final class InitCommand implements Runnable {
  @Mixin final StoreOptions options = new StoreOptions();

  @Override
  public void run() {
    try (ObjectStore store = options.open()) {
      options.print(
          (Catalogs.init(store) ? "Made a store at " : "There is already a store at ")
              + store.uri(""));
    }
  }
}
