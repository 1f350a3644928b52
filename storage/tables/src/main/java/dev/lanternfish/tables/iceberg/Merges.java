package dev.lanternfish.tables.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.lanternfish.core.Json;
import dev.lanternfish.store.Sealed;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.TableMetadata;

/**
 * The automatic merges between two versions of a table. A transaction that began before them sees
 * the other writers' changes as if no file had been merged, and takes back the merges of the files
 * that it changed. See journal/automatic-merges.md.
 *
 * <p>Only a merged file that nobody has changed since counts: it has exactly its inputs' rows.
 */
public final class Merges {
  /** The data and delete files that a merged file replaced, in Iceberg's JSON. */
  private record Inputs(List<String> files) {}

  private final MetadataFiles files;
  private final TableMetadata table;
  private final FileChanges changes;
  private final Set<String> removed;

  /**
   * Each merged file's inputs. Those that were themselves merged since the first version are
   * expanded.
   */
  private final Map<DataFile, List<ContentFile<?>>> inputs = new LinkedHashMap<>();

  public Merges(MetadataFiles files, TableMetadata table, FileChanges changes) {
    this.files = files;
    this.table = table;
    this.changes = changes;
    removed = locations(changes.removed());
    for (DataFile file : changes.addedData()) {
      inputsOf(file, changes.added()).ifPresent(found -> inputs.put(file, found));
    }
  }

  static void record(
      MetadataFiles files, TableMetadata table, DataFile merged, List<FileScanTask> inputs) {
    List<String> described =
        inputs.stream()
            .flatMap(
                task ->
                    Stream.<ContentFile<?>>concat(Stream.of(task.file()), task.deletes().stream()))
            .map(file -> ContentFileParser.toJson(file, table.spec()))
            .toList();
    files.write(
        FileNames.inputsOf(merged.location()).orElseThrow(), Sealed.write(new Inputs(described)));
  }

  /**
   * @param beside the files that came with it, among which is its delete file if it has one
   */
  private Optional<List<ContentFile<?>>> inputsOf(
      ContentFile<?> file, List<ContentFile<?>> beside) {
    return FileNames.inputsOf(file.location())
        .filter(
            _ ->
                !removed.contains(file.location())
                    && !FileChanges.changedData(List.of(), beside).contains(file.location()))
        .flatMap(this::read)
        .map(
            direct ->
                direct.stream()
                    .flatMap(input -> inputsOf(input, direct).orElse(List.of(input)).stream())
                    .toList());
  }

  /** Empty once the record has been collected. */
  private Optional<List<ContentFile<?>>> read(String uri) {
    return files
        .find(uri)
        .map(
            bytes ->
                Sealed.read(bytes, Inputs.class, uri).files().stream()
                    .<ContentFile<?>>map(this::parse)
                    .toList());
  }

  private ContentFile<?> parse(String json) {
    return ContentFileParser.fromJson(
        Json.read(json.getBytes(UTF_8), JsonNode.class), table.specsById());
  }

  /** As {@link FileChanges#addedData}, had there been no merges. */
  public List<DataFile> addedData() {
    return ImmutableList.copyOf(Iterables.filter(added(), DataFile.class));
  }

  /** As {@link FileChanges#changedData}, had there been no merges. */
  public Set<String> changedData() {
    Set<String> onlyMerged = locations(unmerged());
    return FileChanges.changedData(
        changes.removed().stream().filter(file -> !onlyMerged.contains(file.location())).toList(),
        added());
  }

  /** The merged files that hold the rows of any of these data files. */
  public List<DataFile> holding(Set<String> dataFiles) {
    return List.copyOf(
        Maps.filterValues(inputs, own -> !Collections.disjoint(dataFiles, locations(own)))
            .keySet());
  }

  /** Stores the second version with the inputs of these merged files in their place. */
  public String undo(TableEditor editor, List<DataFile> merged) {
    return editor.change(
        table,
        merged,
        merged.stream().flatMap(file -> requireNonNull(inputs.get(file)).stream()).toList());
  }

  private List<ContentFile<?>> added() {
    return unmerged().stream().filter(file -> !removed.contains(file.location())).toList();
  }

  private List<ContentFile<?>> unmerged() {
    return changes.added().stream()
        .flatMap(file -> inputs.getOrDefault(file, List.of(file)).stream())
        .toList();
  }

  private static Set<String> locations(List<ContentFile<?>> files) {
    return files.stream().map(ContentFile::location).collect(Collectors.toSet());
  }
}
