package dev.lanternfish.cli;

import dev.lanternfish.engine.catalog.Bootstrap;
import dev.lanternfish.engine.catalog.Upgrade;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalogs;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "reset-admin-password",
    description = "Give admin a new random password, and print it. The cluster may be running.")
final class ResetAdminPasswordCommand implements Runnable {
  @Mixin final StoreOptions options = new StoreOptions();

  @Override
  public void run() {
    String password = UUID.randomUUID().toString();
    try (ObjectStore store = options.open()) {
      Bootstrap.resetAdministrator(Catalogs.openAndUpgrade(store, Upgrade.of(store)), password);
    }
    System.out.println(password);
  }
}
