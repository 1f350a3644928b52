package dev.lanternfish.tables.commit;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.Exports;
import org.jspecify.annotations.Nullable;

/** What any coordinator needs in order to learn whether a commit happened. A job stores it. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
@JsonSubTypes({
  @JsonSubTypes.Type(value = CommitAttempt.Snapshot.class, name = "snapshot"),
  @JsonSubTypes.Type(value = CommitAttempt.File.class, name = "file")
})
public sealed interface CommitAttempt {
  /** The table or file, for messages. */
  String targetName();

  /** Whether it only finishes the other, so that its own run may not have counted the rows. */
  default boolean sendsSameRowsAs(CommitAttempt other) {
    return false;
  }

  /**
   * Adds a snapshot to a catalog's table.
   *
   * @param tableUuid for a new table, it differs between attempts
   * @param id the same in all attempts of one write
   * @param sequenceNumber only one of a table's snapshots can ever get it
   * @param manifestList that of the earliest attempt that may still land
   */
  record Snapshot(
      ScanSource.Table table, String tableUuid, long id, long sequenceNumber, String manifestList)
      implements CommitAttempt {
    @Override
    public String targetName() {
      return table.name();
    }
  }

  /**
   * Replaces a file.
   *
   * @param replaced the version that it had, or null if there was none
   * @param token null if an earlier release made the attempt
   */
  record File(
      String path,
      @Nullable String replaced,
      long bytes,
      String sha256,
      Exports.@Nullable Token token)
      implements CommitAttempt {
    @Override
    public boolean sendsSameRowsAs(CommitAttempt other) {
      return other instanceof File file && token != null && token.equals(file.token);
    }

    @Override
    public String targetName() {
      return path;
    }
  }
}
