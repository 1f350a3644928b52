package dev.lanternfish.tables.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.ObjectStore.Listed;
import java.io.IOException;
import java.net.URI;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Leaves out the files that Spark's own readers would not see: those of a write that has not
 * committed, of a failed attempt, and those that a later write has replaced.
 */
record SparkCommits(ObjectStore store) {
  /** Databricks puts these beside a write's files, each followed by the write's id. */
  static final String STARTED = "_started_";

  static final String COMMITTED = "_committed_";

  /** A stream lists its files in this folder. */
  static final String STREAM_LOG = "_spark_metadata/";

  private static final Pattern WRITE_ID = Pattern.compile("-tid-(\\d+)-");
  private static final Pattern BATCH_LOG = Pattern.compile("(\\d{1,18})(\\.compact)?");
  private static final int PARALLEL_READS = 16;

  /** The keys of the files that one write has added to a folder, and of those that it replaced. */
  private record Commit(Set<String> added, Set<String> removed) {}

  /**
   * Applies Databricks' markers. A file whose write has none counts, since they are cleaned up.
   *
   * @param listed has the markers beside the files
   * @param listAgain lists them anew
   */
  List<Listed> ofBatches(
      List<Listed> files, List<Listed> listed, Supplier<List<Listed>> listAgain) {
    Set<String> markers = markersAmong(listed);
    // A listing may have passed a marker's place before the write began, and its files' after.
    if (files.stream().anyMatch(file -> lacksMarker(file.key(), markers))) {
      markers.addAll(markersAmong(listAgain.get()));
    }
    Set<String> folders = files.stream().map(file -> folderOf(file.key())).collect(toSet());
    Map<String, Commit> commits =
        inParallel(
                markers.stream()
                    .filter(key -> nameOf(key).startsWith(COMMITTED))
                    .filter(key -> folders.contains(folderOf(key))),
                key -> Map.entry(key, commit(key)))
            .collect(toMap(Map.Entry::getKey, Map.Entry::getValue));
    Set<String> removed =
        commits.values().stream().flatMap(commit -> commit.removed.stream()).collect(toSet());
    return files.stream()
        .filter(file -> !removed.contains(file.key()))
        .filter(
            file ->
                marker(file.key(), COMMITTED)
                    .map(commits::get)
                    .map(commit -> commit.added.contains(file.key()))
                    .orElseGet(
                        () -> marker(file.key(), STARTED).filter(markers::contains).isEmpty()))
        .toList();
  }

  private static Set<String> markersAmong(List<Listed> listed) {
    return listed.stream()
        .map(Listed::key)
        .filter(key -> nameOf(key).startsWith(STARTED) || nameOf(key).startsWith(COMMITTED))
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static boolean lacksMarker(String key, Set<String> markers) {
    return Stream.of(STARTED, COMMITTED)
        .allMatch(kind -> marker(key, kind).filter(each -> !markers.contains(each)).isPresent());
  }

  /** Where a marker of a file's write would be. Empty if its name shows no write. */
  private static Optional<String> marker(String key, String kind) {
    Matcher id = WRITE_ID.matcher(nameOf(key));
    return id.find() ? Optional.of(folderOf(key) + kind + id.group(1)) : Optional.empty();
  }

  private Commit commit(String key) {
    JsonNode commit = parse(key, text(key));
    Function<String, Set<String>> keys =
        list ->
            Streams.stream(commit.path(list))
                .map(name -> folderOf(key) + name.asText())
                .collect(toSet());
    return new Commit(keys.apply("added"), keys.apply("removed"));
  }

  /**
   * Below a stream's folder, keeps the files that its log lists. Their names are unique, and stay
   * the same if the folder is moved.
   *
   * @param logs by the stream's folder
   */
  List<Listed> ofStreams(List<Listed> files, Map<String, List<Listed>> logs) {
    Map<String, Set<String>> written =
        Maps.toMap(
            Maps.filterKeys(
                    logs, sink -> files.stream().anyMatch(file -> file.key().startsWith(sink)))
                .keySet(),
            sink -> namesIn(logs.getOrDefault(sink, List.of())));
    return files.stream()
        .filter(
            file ->
                written.entrySet().stream()
                    .filter(sink -> file.key().startsWith(sink.getKey()))
                    .allMatch(sink -> sink.getValue().contains(nameOf(file.key()))))
        .toList();
  }

  /**
   * The log of a compacted batch repeats all before it. Each starts with a line for its version.
   */
  private Set<String> namesIn(List<Listed> log) {
    List<String> batches =
        log.stream()
            .map(Listed::key)
            .filter(key -> BATCH_LOG.matcher(nameOf(key)).matches())
            .toList();
    long first =
        batches.stream()
            .filter(key -> key.endsWith(".compact"))
            .mapToLong(SparkCommits::batchOf)
            .max()
            .orElse(0);
    return inParallel(
            batches.stream().filter(key -> batchOf(key) >= first),
            key -> text(key).lines().skip(1).map(line -> nameIn(key, line)).toList())
        .flatMap(List::stream)
        .collect(toSet());
  }

  private static long batchOf(String key) {
    return Long.parseLong(nameOf(key).replace(".compact", ""));
  }

  private String nameIn(String key, String line) {
    try {
      return nameOf(URI.create("/" + nameOf(parse(key, line).path("path").asText())).getPath());
    } catch (IllegalArgumentException e) {
      throw unreadable(key, e);
    }
  }

  private String text(String key) {
    return new String(store.require(key, () -> store.get(key)), UTF_8);
  }

  private JsonNode parse(String key, String json) {
    try {
      return Json.MAPPER.readTree(json);
    } catch (IOException e) {
      throw unreadable(key, e);
    }
  }

  private SqlException unreadable(String key, Exception cause) {
    return new SqlException(
        SqlState.DATA_CORRUPTED,
        "\"%s\" says which files Spark has committed, and cannot be read".formatted(store.uri(key)),
        cause);
  }

  private static <T> Stream<T> inParallel(Stream<String> keys, Function<String, T> read) {
    return keys.gather(Gatherers.mapConcurrent(PARALLEL_READS, read));
  }

  private static String folderOf(String key) {
    return key.substring(0, key.lastIndexOf('/') + 1);
  }

  private static String nameOf(String key) {
    return key.substring(key.lastIndexOf('/') + 1);
  }
}
