package dev.lanternfish.calls.answers;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Files that have left the manifest, and that a listing shows all the same. Either the writer that
 * was to delete them was lost, or they were copied back because the run that took their answers is.
 * So they go only once the manifest's files are seen to hold their answers.
 *
 * @param spare those whose answers the manifest's files have
 * @param needed the other sound ones. A damaged one is in neither list, and stays
 */
record Strays(List<AnswerFile> spare, List<AnswerFile> needed) {
  private static final Logger LOG = LoggerFactory.getLogger(Strays.class);

  /** A run is dated by the store's clock, so it can seem a little older than its inputs. */
  private static final Duration SLACK = Duration.ofMinutes(10);

  /** Leaves out the keys whose files have gone by now. Blocks. */
  static Strays among(List<String> keys, ObjectStore store, Manifest manifest, Path scratch) {
    List<AnswerFile> sound =
        keys.stream()
            .filter(manifest::hasRemoved)
            .flatMap(key -> store.stat(key).stream())
            .filter(file -> isSound(store, file))
            .flatMap(file -> AnswerFile.of(file.key(), file.size()).stream())
            .toList();
    long oldest = sound.stream().mapToLong(file -> file.name().createdAtMillis()).min().orElse(0);
    List<AnswerFile> heirs =
        manifest.runs().stream()
            .filter(run -> run.name().createdAtMillis() >= oldest - SLACK.toMillis())
            .toList();
    List<AnswerFile> needed = uncovered(sound, heirs, new Coverage(store, scratch));
    return new Strays(sound.stream().filter(file -> !needed.contains(file)).toList(), needed);
  }

  private static List<AnswerFile> uncovered(
      List<AnswerFile> files, List<AnswerFile> heirs, Coverage coverage) {
    try {
      return coverage.uncovered(files, heirs, _ -> true);
    } catch (SqlException e) {
      if (StoreException.isUnclear(e)) {
        throw e;
      }
      // An heir is missing or damaged, and an answer in two runs does no harm.
      return files;
    }
  }

  private static boolean isSound(ObjectStore store, ObjectStore.Listed file) {
    try {
      AnswerFiles.verify(store, file);
      return true;
    } catch (SqlException e) {
      if (StoreException.isUnclear(e)) {
        throw e;
      }
      LOG.warn("a file of answers is left as it is: {}", e.getMessage());
      return false;
    }
  }
}
