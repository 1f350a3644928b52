package dev.lanternfish.cli;

import dev.lanternfish.server.StoreLayout;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.backup.Verification;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "verify",
    description =
        "Read a store or a backup, and name each missing or damaged file. Exits with 0 only if there is none.")
final class VerifyCommand implements Callable<Integer> {
  @Mixin final StoreOptions options = new StoreOptions();

  @Override
  public Integer call() {
    try (ObjectStore store = options.open()) {
      Verification found = Verification.of(store, StoreLayout.CURRENT);
      found.problems().forEach(options::print);
      options.print(
          "%s are sound, and %d missing or damaged"
              .formatted(found.sound(), found.problems().size()));
      return found.problems().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }
}
