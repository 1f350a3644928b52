package dev.lanternfish.cli;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.catalog.Bootstrap;
import dev.lanternfish.catalog.upgrade.Upgrade;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalogs;
import dev.lanternfish.store.catalog.RestoredStore;
import java.io.PrintWriter;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "reset-admin-password",
    description = "Give admin a new random password, and print it. The cluster may be running.")
final class ResetAdminPasswordCommand implements Runnable {
  @Spec @Nullable CommandSpec command;
  @Mixin final StoreOptions options = new StoreOptions();

  @Override
  public void run() {
    String password = UUID.randomUUID().toString();
    try (ObjectStore store = RestoredStore.orPlace(options.open())) {
      if (store instanceof DirectoryStore directory) {
        directory.requireOwner("catalog");
      }
      Bootstrap.resetAdministrator(Catalogs.openUpgraded(store, Upgrade.of(store)), password);
    }
    new PrintWriter(requireNonNull(command).commandLine().getOut(), true).println(password);
  }
}
