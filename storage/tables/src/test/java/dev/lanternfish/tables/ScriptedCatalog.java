package dev.lanternfish.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.outside.CatalogConfig;
import dev.lanternfish.tables.outside.OutsideName;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletionException;

/** A REST catalog with one empty table, whose reply is written as it is sent. */
final class ScriptedCatalog implements AutoCloseable {
  private static final String NONE_IS_CURRENT = "\"current-snapshot-id\": -1,";

  volatile int snapshots;
  volatile boolean namesCurrentSnapshotFirst = true;
  volatile String restrictions = "{}";

  private final Storage storage;
  private final HttpServer server;

  ScriptedCatalog(Storage storage) throws IOException {
    this.storage = storage;
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", this::reply);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  ScanSource load() {
    URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try {
      return storage
          .catalogs()
          .table(
              new CatalogConfig.IcebergRest(
                  "lake", uri, null, null, null, null, null, false, List.of()),
              new OutsideName("db", "t"))
          .join();
    } catch (CompletionException e) {
      throw SqlException.from(e);
    }
  }

  private void reply(HttpExchange exchange) throws IOException {
    exchange.sendResponseHeaders(200, 0);
    try (var out = new OutputStreamWriter(exchange.getResponseBody(), UTF_8)) {
      if (exchange.getRequestURI().getPath().endsWith("/config")) {
        out.write("{\"defaults\": {}, \"overrides\": {}}");
        return;
      }
      out.write(
          """
          {"read-restrictions": %s, "metadata": {"format-version": 2, "location": "/lake/t",
            "table-uuid": "00000000-0000-4000-8000-000000000001", "last-sequence-number": %d,
            "last-updated-ms": 1, "last-column-id": 1, "current-schema-id": 0, "default-spec-id": 0,
            "schemas": [{"type": "struct", "schema-id": 0, "fields": [{"id": 1, "name": "n", "required": false, "type": "int"}]}],
            "partition-specs": [{"spec-id": 0, "fields": []}], "last-partition-id": 999,
            "sort-orders": [{"order-id": 0, "fields": []}], %s "snapshots": ["""
              .formatted(
                  restrictions, snapshots, namesCurrentSnapshotFirst ? NONE_IS_CURRENT : ""));
      String rest = ", \"timestamp-ms\": 1, \"manifest-list\": \"/" + "x".repeat(200) + "\"}";
      for (int id = 1; id <= snapshots; id++) {
        out.write((id == 1 ? "" : ",") + "{\"snapshot-id\": " + id + rest);
      }
      out.write(
          "], %s \"default-sort-order-id\": 0}}"
              .formatted(namesCurrentSnapshotFirst ? "" : NONE_IS_CURRENT));
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
