package dev.lanternfish.cli;

import dev.lanternfish.engine.job.JobRestore;
import dev.lanternfish.server.StoreLayout;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.backup.Restore;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    sortOptions = false,
    description =
        "Make a new store, in an empty place, from a backup or a copy of a store. Its users and passwords are the backup's, and its running jobs are cancelled.")
final class RestoreCommand implements Runnable {
  @Option(names = "--from", required = true, description = "A directory or s3://bucket/prefix.")
  String from;

  @Option(names = "--from-s3-endpoint", description = "The backup's, if it is not the store's.")
  @Nullable URI fromEndpoint;

  @Mixin final StoreOptions options = new StoreOptions();

  @Override
  public void run() {
    try (ObjectStore backup = options.openOther(from, fromEndpoint);
        ObjectStore store = options.open()) {
      Restore.Outcome restored =
          Restore.run(backup, store, StoreLayout.CURRENT, JobRestore::pauseAll);

      restored.warnings().forEach(options::warn);
      options.print("Restored " + restored.copied() + " to " + store.uri(""));
    }
  }
}
