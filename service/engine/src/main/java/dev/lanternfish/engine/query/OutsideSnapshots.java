package dev.lanternfish.engine.query;

import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.postgres.ExportedSnapshot;
import dev.lanternfish.tables.postgres.PostgresServer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The snapshots of other systems that a transaction keeps under REPEATABLE READ. For one thread.
 */
public final class OutsideSnapshots {
  private final Map<String, ScanSource> tables = new HashMap<>();
  private final Map<PostgresServer, ExportedSnapshot> servers = new HashMap<>();

  /** A table as the transaction first found it. */
  ScanSource table(String key, Supplier<ScanSource> load) {
    return tables.computeIfAbsent(key, _ -> load.get());
  }

  Optional<ExportedSnapshot> of(PostgresServer server) {
    return Optional.ofNullable(servers.get(server));
  }

  void keep(PostgresServer server, ExportedSnapshot snapshot) {
    servers.put(server, snapshot);
  }

  public void release() {
    servers.values().forEach(ExportedSnapshot::close);
    servers.clear();
    tables.clear();
  }
}
