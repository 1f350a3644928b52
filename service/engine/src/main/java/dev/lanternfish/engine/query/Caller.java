package dev.lanternfish.engine.query;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.catalog.settings.Settings;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.scheduler.Submitter;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The session or job on whose behalf a statement runs. */
public interface Caller extends Submitter {
  /** Who logged in, and so pays for the statement and is named in its records. */
  String loginName();

  /** Whose privileges the statement needs, and who owns what it creates. SET ROLE changes it. */
  default String role() {
    return loginName();
  }

  default Viewer viewer() {
    return new Viewer(role(), loginName(), definitions());
  }

  /** Throws if the statement's rows must not depend on its {@link #viewer}. */
  default void checkUseOfViewer() {}

  /** The same caller, on the snapshot that its built-in tables describe. */
  default Caller forBuiltInTables() {
    return this;
  }

  /** Names the caller's temporary schema too. */
  int processId();

  Settings settings();

  /** Those of its settings that are not just defaults. */
  default Settings chosenSettings() {
    return settings();
  }

  /** Changes a setting, to its initial value if {@code value} is null. */
  void set(Setting setting, @Nullable String value, boolean local);

  /** The value of {@code now()}. */
  Instant now();

  /** Whether a table is read as the snapshot has it, if it is asked for as of this time. */
  default boolean isStillToCome(Instant time) {
    return time.isAfter(Instant.now());
  }

  SqlTransaction work();

  @Override
  default double maxFailureRate() {
    return settings().maxFailureRate();
  }

  default Principal principal() {
    return Principal.of(definitions(), role());
  }

  @Override
  default boolean isAdministrator() {
    return principal().administrator();
  }

  /** Where roles, grants and models are read: the newest, whatever snapshot the tables have. */
  CatalogView definitions();

  /** What the statement's names have meant, in this binding and in earlier ones. */
  ResolvedNameLog meanings();

  /** The files found for each call of a {@code read_} function, which a job keeps. */
  Map<String, ScanSource> pinnedFiles();

  /** Empty if each statement takes its own. */
  default Optional<OutsideSnapshots> keptSnapshots() {
    return Optional.empty();
  }

  /**
   * Something that is costly to make. A job keeps it under the name for its later runs. May block.
   */
  default byte[] once(String name, Supplier<byte[]> make) {
    return make.get();
  }

  /** Has an unfinished upload of a file discarded once the job has committed or is dropped. */
  default void noteUpload(String path, String id) {}

  /** As {@link #once}, but made anew when a job takes all its sources from a later snapshot. */
  default byte[] oncePerSnapshot(String name, Supplier<byte[]> make) {
    return once(name, make);
  }

  /** Whether {@link #oncePerSnapshot} has something under the name. */
  default boolean hasKept(String name) {
    return false;
  }

  /** The folder in the store where a job keeps copies of other databases' rows. */
  default Optional<String> stagingFolder() {
    return Optional.empty();
  }

  /** Whether it is a job, whose later runs read the files and outside rows of its first. */
  default boolean keepsWhatItReads() {
    return false;
  }

  default AdvancePurchase advancePurchase() {
    return AdvancePurchase.NONE;
  }

  /** Fails with 25001 if anything is staged, since other nodes act only on what is committed. */
  void requireCommitted(String action);

  /** Throws unless the caller's user may still log in under this catalog. */
  default void checkSession(CatalogView committed) {}

  /** Throws if its client has gone or cancelled. */
  default void checkNotStopped() {}

  void notice(Notice notice);

  /** Whether an earlier statement has fixed its snapshot, under REPEATABLE READ. */
  default boolean hasFixedSnapshot() {
    return false;
  }

  /** Whether an earlier statement of its transaction has fixed {@code now()}. */
  default boolean hasFixedClock() {
    return false;
  }

  /** Moves to the newest snapshot, unless it is fixed. False for a job, or a second time. */
  default boolean renewSnapshot() {
    return false;
  }

  /** Lets go of the snapshot before a long wait, unless the transaction still needs it. */
  default void releaseSnapshot() {}

  /** Whether its statement was stored before folders gave columns to CSV and JSON. */
  default boolean predatesFolderColumns() {
    return false;
  }

  /** What makes a job draw the same rows in each of its runs. */
  default Optional<Long> seed() {
    return Optional.empty();
  }
}
