package dev.lanternfish.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lanternfish.core.Json;
import dev.lanternfish.store.catalog.Attachments;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.store.catalog.Combiner;
import dev.lanternfish.tables.iceberg.FileNames;
import dev.lanternfish.tables.iceberg.TableEditor;
import dev.lanternfish.tables.spi.WrittenFile;
import io.airlift.slice.Slices;
import java.util.List;
import java.util.Optional;

/**
 * Makes one snapshot of the appends to a table that wait together, on any coordinator, and hands
 * its metadata files to the others. Thread-safe. See journal/commits-through-the-leader.md.
 */
final class AppendGroups implements Combiner, Attachments {
  private static final int REMEMBERED_TABLES = 64;

  /** The files of a transaction that adds to one table, and changes no other. */
  record Append(FileNames names, List<File> files) {
    /** A {@link WrittenFile}, as text. */
    record File(long rows, String description) {}

    static Append of(FileNames names, List<WrittenFile> files) {
      return new Append(
          names,
          files.stream()
              .map(file -> new File(file.rows(), file.description().toString(UTF_8)))
              .toList());
    }
  }

  private record Attempt(TableEntry base, List<JsonNode> appends, String result, long oldestFile) {}

  private final Storage storage;

  /** Each table's last, which still serves if it lost its race to a change of something else. */
  private final Cache<String, Attempt> attempts =
      Caffeine.newBuilder().maximumSize(REMEMBERED_TABLES).softValues().build();

  AppendGroups(Storage storage) {
    this.storage = storage;
  }

  @Override
  public Change combine(CatalogSnapshot catalog, String key, List<JsonNode> appends) {
    TableEntry base = catalog.get(key, TableEntry.class).orElseThrow();
    Attempt attempt = attempts.getIfPresent(key);
    if (attempt == null || !attempt.base.equals(base) || !attempt.appends.equals(appends)) {
      attempt = write(base, appends);
      attempts.put(key, attempt);
    }
    return new TableEntry(base.name(), attempt.result)
        .following(base, catalog, attempt.oldestFile)
        .put();
  }

  private Attempt write(TableEntry base, List<JsonNode> sent) {
    try (var _ = TableWork.GROUP_COMMIT.begin()) {
      List<Append> appends =
          sent.stream().map(json -> Json.MAPPER.convertValue(json, Append.class)).toList();
      // The files are named for a member whose snapshot has just been found to be kept.
      var editor = new TableEditor(storage.metadata(), storage.deletes(), appends.getFirst().names);
      String result =
          editor.append(
              storage.metadata().table(base.metadataLocation()),
              appends.stream()
                  .flatMap(append -> append.files.stream())
                  .map(file -> new WrittenFile(file.rows, Slices.utf8Slice(file.description)))
                  .toList());
      return new Attempt(base, sent, result, editor.oldestFile());
    }
  }

  @Override
  public Optional<Files> of(String key, JsonNode value) {
    return key.startsWith(TableEntry.PREFIX)
        ? storage.metadata().recent().find(value.path("metadataLocation").asText())
        : Optional.empty();
  }

  @Override
  public void take(Files files) {
    storage.metadata().recent().add(files);
  }
}
