package dev.lanternfish.cli;

import dev.lanternfish.server.StoreLayout;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.backup.Backup;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    sortOptions = false,
    description =
        "Copy one committed version and the stored answers, while the cluster runs. Run again, it copies only what is new and replaces the last backup.")
final class BackupCommand implements Runnable {
  @Mixin final StoreOptions options = new StoreOptions();

  @Option(names = "--to", required = true, description = "A directory or s3://bucket/prefix.")
  String to;

  @Option(names = "--to-s3-endpoint", description = "The backup's, if it is not the store's.")
  @Nullable URI toEndpoint;

  @Override
  public void run() {
    try (ObjectStore store = options.open();
        ObjectStore target = options.openOther(to, toEndpoint)) {
      Backup.Outcome backup = Backup.run(store, target, StoreLayout.CURRENT);
      backup.warnings().forEach(options::warn);
      options.print(
          "Backed up version %d to %s: %s, of which %s are new"
              .formatted(backup.version(), target.uri(""), backup.held(), backup.copied()));
    }
  }
}
