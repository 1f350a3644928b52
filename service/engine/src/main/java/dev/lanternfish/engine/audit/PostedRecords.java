package dev.lanternfish.engine.audit;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.engine.audit.AuditRecord.Field;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.ConflictException;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Records that belong to no statement's process. Each waits in the catalog, from the commit that it
 * tells of, until some coordinator moves it to the table.
 */
public final class PostedRecords {
  private record Posted(String id, Map<Field, Object> values) {}

  private static final Keyspace<Posted> KEYSPACE =
      Keyspace.of(Change.UNCOUNTED + "posted-record", Posted.class);

  private PostedRecords() {}

  public static void post(CatalogView catalog, AuditRecord record) {
    String id = UUID.randomUUID().toString();
    catalog.put(KEYSPACE, id, new Posted(id, record.values()));
  }

  static boolean anyIn(CatalogView catalog) {
    return !catalog.list(KEYSPACE).isEmpty();
  }

  static RecordBook.Append takeAll(CatalogView seen) {
    List<Posted> all = seen.list(KEYSPACE);
    List<String> ids = all.stream().map(Posted::id).toList();
    return new RecordBook.Append(
        all.stream().map(each -> new AuditRecord(each.values())).toList(),
        catalog -> {
          if (!ids.stream().allMatch(id -> catalog.contains(KEYSPACE, id))) {
            throw new ConflictException("another coordinator saved some of the same records");
          }
          catalog.removeAll(KEYSPACE, ids);
        });
  }
}
