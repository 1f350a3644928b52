package dev.lanternfish.tables.load;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.files.FileScreen;
import dev.lanternfish.tables.files.KnownColumn;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.text.TextOptions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Finds the malformed ones among a load's new files, before any file shapes a column. Thread-safe;
 * methods block. See journal/pipelines.md.
 */
final class Quarantine {
  /** Under other values of these, a file may be well formed. */
  private static final Set<String> SYNTAX_OPTIONS =
      Set.of(
          "encoding",
          "delimiter",
          "quote",
          "escape",
          "header",
          "skip",
          "footer",
          "spaces",
          "empty_rows",
          "repeated_header",
          "null",
          "sheet",
          "records");

  private static final int REMEMBERED_FILES = 100_000;
  private static final int LONGEST_ERROR = 1_000;

  // Small files wait for the store, and large ones take cores and memory.
  private static final long SMALL_BYTES = 4 << 20;
  private static final int SMALL_AT_ONCE = 16;
  private static final int LARGE_AT_ONCE = 2;

  private static final Duration CANCEL_POLL = Duration.ofMillis(50);

  /** Any option may be what ends a look with no verdict. */
  private record Reading(
      ScanSource.File file, String format, Map<String, String> options, Set<String> knownNames) {}

  private final FileScreen screen;

  /** A statement may be bound several times before it runs. */
  private final Cache<Reading, Boolean> sound =
      Caffeine.newBuilder().maximumSize(REMEMBERED_FILES).build();

  Quarantine(FileScreen screen) {
    this.screen = screen;
  }

  static boolean isWanted(TextOptions options) {
    return switch (options.text(Loads.ON_ERROR, "fail")) {
      case "fail" -> false;
      case "quarantine" -> true;
      default -> throw TextOptions.invalid(Loads.ON_ERROR, "must be 'fail' or 'quarantine'");
    };
  }

  /** Whether the record has this very file in quarantine, and this call would read it no better. */
  static boolean holds(
      Loads.Call call, LoadedFiles.Lookup loaded, Location at, ScanSource.File now) {
    return loaded
        .quarantined(now)
        .filter(then -> then.reading().equals(readingOf(call)) && at.hasSameTag(then.file(), now))
        .isPresent();
  }

  private static String readingOf(Loads.Call call) {
    return call.format()
        + new TreeMap<>(Maps.filterKeys(call.options().values(), SYNTAX_OPTIONS::contains));
  }

  /** Reads the files side by side, and stops if this thread's statement does. */
  List<QuarantinedFile> find(
      Loads.Call call, List<ScanSource.File> files, LoadedFiles.Lookup loaded) {
    Set<String> knownNames =
        loaded.columns().byName().values().stream()
            .map(KnownColumn::written)
            .collect(Collectors.toSet());
    var stopped = new CompletableFuture<SqlException>();
    CompletableFuture<List<QuarantinedFile>> found =
        CompletableFuture.supplyAsync(
            () ->
                Stream.of(true, false)
                    .flatMap(
                        small ->
                            files.stream()
                                .filter(file -> small == (file.bytes() <= SMALL_BYTES))
                                .gather(
                                    Gatherers.mapConcurrent(
                                        small ? SMALL_AT_ONCE : LARGE_AT_ONCE,
                                        file -> judge(call, file, loaded, knownNames, stopped))))
                    .flatMap(Optional::stream)
                    .toList(),
            Thread::startVirtualThread);
    try {
      while (true) {
        CancellationCheck.spend(0);
        try {
          return requireNonNull(Uninterruptibles.getUninterruptibly(found, CANCEL_POLL));
        } catch (TimeoutException _) {
          // It looks for a cancel again.
        } catch (ExecutionException e) {
          throw SqlException.from(e);
        }
      }
    } finally {
      stopped.complete(new SqlException(SqlState.QUERY_CANCELED, "the load has ended"));
    }
  }

  private Optional<QuarantinedFile> judge(
      Loads.Call call,
      ScanSource.File file,
      LoadedFiles.Lookup loaded,
      Set<String> knownNames,
      CompletableFuture<SqlException> stopped) {
    var reading = new Reading(file, call.format(), call.options().values(), knownNames);
    if (sound.getIfPresent(reading) != null) {
      return Optional.empty();
    }
    try (var _ = CancellationCheck.begin(stopped)) {
      CancellationCheck.spend(0);
      // A fault that a second read does not show again was not the file's.
      Optional<SqlException> fault = fault(call, reading).flatMap(_ -> fault(call, reading));
      if (fault.isEmpty()) {
        sound.put(reading, true);
      }
      return fault.map(
          error ->
              new QuarantinedFile(
                  file,
                  readingOf(call),
                  error.state(),
                  Ascii.truncate(String.valueOf(error.getMessage()), LONGEST_ERROR, "..."),
                  loaded.file(file).orElse(null),
                  Instant.now(),
                  false));
    }
  }

  private Optional<SqlException> fault(Loads.Call call, Reading reading) {
    return screen.fault(
        ScanSource.Format.valueOf(Ascii.toUpperCase(call.format())),
        reading.file,
        call.options(),
        reading.knownNames);
  }
}
