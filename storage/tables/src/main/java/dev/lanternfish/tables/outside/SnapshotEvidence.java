package dev.lanternfish.tables.outside;

import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.commit.CommitAttempt;
import dev.lanternfish.tables.commit.OutsideWrite.Outcome;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.outside.IcebergRestCatalog.Loaded;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Tells from a table whether a snapshot was ever committed to it, though other engines may since
 * have expired snapshots, or dropped the table.
 */
record SnapshotEvidence(IcebergTarget target, long id) {
  Outcome outcomeOf(Optional<Loaded> found, CommitAttempt.@Nullable Snapshot open) {
    TableMetadata table = found.map(Loaded::metadata).orElse(null);
    if (table != null
        && table.snapshots().stream()
            .anyMatch(each -> each.snapshotId() == id || Objects.equals(each.parentId(), id))) {
      return Outcome.LANDED;
    }
    if (open == null) {
      return Outcome.LOST;
    }
    if (table == null) {
      return target.isNew() && !mayHaveExisted(open) ? Outcome.OPEN : Outcome.UNKNOWN;
    }
    boolean same = table.uuid().equals(open.tableUuid());
    if (target.isNew()) {
      // No attempt can be prepared for as long as another table has the name.
      return same || holderOf(open.sequenceNumber(), table).equals(Optional.of(id))
          ? Outcome.LANDED
          : Outcome.OPEN;
    }
    if (!same) {
      return Outcome.UNKNOWN;
    }
    if (table.lastSequenceNumber() < open.sequenceNumber()) {
      return Outcome.OPEN;
    }
    // Catalogs do not check the number of a first snapshot, so another branch cannot shut it out.
    return holderOf(open.sequenceNumber(), table)
        .filter(_ -> table.currentSnapshot() != null)
        .map(holder -> holder == id ? Outcome.LANDED : Outcome.LOST)
        .orElse(Outcome.UNKNOWN);
  }

  /** The snapshot that got a sequence number. Its manifests may outlive it. */
  private Optional<Long> holderOf(long sequenceNumber, TableMetadata table) {
    return table.snapshots().stream()
        .filter(each -> each.sequenceNumber() == sequenceNumber)
        .map(Snapshot::snapshotId)
        .findAny()
        .or(
            () ->
                Stream.ofNullable(table.currentSnapshot())
                    .flatMap(last -> last.allManifests(new MetadataFiles(target.files())).stream())
                    .filter(manifest -> manifest.sequenceNumber() == sequenceNumber)
                    .map(ManifestFile::snapshotId)
                    .findAny());
  }

  /**
   * A catalog forgets a table that is dropped or renamed. But it leaves a metadata file in the
   * table's folder, or else has purged the folder.
   */
  private boolean mayHaveExisted(CommitAttempt.Snapshot open) {
    Location list = target.files().resolve(open.manifestList());
    if (!(list.store().stat(list.key()).orElse(null) instanceof ObjectStore.Listed ours)) {
      return true;
    }
    return list.store().list(list.key().substring(0, list.key().lastIndexOf('/') + 1)).stream()
        .anyMatch(
            file ->
                file.key().contains(".metadata.json")
                    && !file.modified().isBefore(ours.modified()));
  }
}
