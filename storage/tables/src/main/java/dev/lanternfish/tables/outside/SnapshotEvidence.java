package dev.lanternfish.tables.outside;

import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.commit.CommitAttempt;
import dev.lanternfish.tables.commit.OutsideWrite.Outcome;
import dev.lanternfish.tables.commit.OutsideWrite.Unrecorded;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.outside.IcebergRestCatalog.Loaded;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.PropertyUtil;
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
      return target.isNew() && !mayHaveExisted(open.manifestList())
          ? Outcome.OPEN
          : Outcome.UNKNOWN;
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

  /**
   * Without an attempt to go by, each commit since the job was submitted must be shown to be
   * another writer's.
   */
  Outcome outcomeOfUnrecorded(Optional<Loaded> found, Unrecorded past) {
    Optional<TableMetadata> table = found.map(Loaded::metadata);
    Map<Long, Long> holders = table.map(this::holders).orElse(Map.of());
    if (holders.containsValue(id)) {
      return Outcome.LANDED;
    }
    TableMetadata then = target.metadata();
    boolean ruledOut =
        target.isNew()
            ? !mayHaveBeenCreated(past)
            : table.orElse(null) instanceof TableMetadata now
                && now.uuid().equals(then.uuid())
                && LongStream.rangeClosed(lastNumberBefore(past, now) + 1, now.lastSequenceNumber())
                    .allMatch(holders::containsKey);
    return ruledOut ? Outcome.LOST : Outcome.UNKNOWN;
  }

  private long lastNumberBefore(Unrecorded past, TableMetadata table) {
    return past.targetReadLater()
        ? table.snapshots().stream()
            .filter(each -> past.beganAfter(Instant.ofEpochMilli(each.timestampMillis())))
            .mapToLong(Snapshot::sequenceNumber)
            .max()
            .orElse(0)
        : target.metadata().lastSequenceNumber();
  }

  /** A table that is staged anew may get another folder, and expiry deletes manifest lists. */
  private boolean mayHaveBeenCreated(Unrecorded past) {
    return past.targetReadLater()
        || ourManifestLists().anyMatch(this::mayHaveExisted)
        || commitTimesBeside(manifestListPrefix()).anyMatch(time -> !past.beganAfter(time));
  }

  /** Empty once the snapshot has expired and its manifests have been rewritten. */
  OptionalLong addedRows(TableMetadata table) {
    if (table.snapshot(id) instanceof Snapshot ours) {
      return OptionalLong.of(
          PropertyUtil.propertyAsLong(ours.summary(), SnapshotSummary.ADDED_RECORDS_PROP, 0));
    }
    return manifests(table).stream()
        .filter(manifest -> Objects.equals(manifest.snapshotId(), id) && manifest.hasAddedFiles())
        .map(ManifestFile::addedRowsCount)
        .filter(Objects::nonNull)
        .mapToLong(Long::longValue)
        .reduce(Long::sum);
  }

  private List<ManifestFile> manifests(TableMetadata table) {
    return table.currentSnapshot() instanceof Snapshot last
        ? last.allManifests(new MetadataFiles(target.files()))
        : List.of();
  }

  /** Reads no file if the snapshot is still there, as it is after a lost race. */
  private Optional<Long> holderOf(long sequenceNumber, TableMetadata table) {
    return table.snapshots().stream()
        .filter(each -> each.sequenceNumber() == sequenceNumber)
        .map(Snapshot::snapshotId)
        .findAny()
        .or(() -> Optional.ofNullable(holders(table).get(sequenceNumber)));
  }

  /** The snapshot that got each sequence number. Its manifests may outlive it. */
  private Map<Long, Long> holders(TableMetadata table) {
    Map<Long, Long> ids = new HashMap<>();
    manifests(table).forEach(each -> ids.put(each.sequenceNumber(), each.snapshotId()));
    table.snapshots().forEach(each -> ids.put(each.sequenceNumber(), each.snapshotId()));
    return ids;
  }

  /** Each attempt writes one, which Iceberg names after its snapshot. */
  private Location manifestListPrefix() {
    return target
        .files()
        .resolve(
            IcebergTarget.folder(
                    target.metadata(), TableProperties.WRITE_METADATA_LOCATION, "metadata")
                + "snap-"
                + id
                + "-");
  }

  private Stream<String> ourManifestLists() {
    Location prefix = manifestListPrefix();
    return prefix.store().list(prefix.key()).stream().map(file -> prefix.store().uri(file.key()));
  }

  /**
   * A catalog forgets a table that is dropped or renamed. But it leaves a metadata file in the
   * table's folder, or else has purged the folder.
   */
  private boolean mayHaveExisted(String manifestList) {
    Location list = target.files().resolve(manifestList);
    if (!(list.store().stat(list.key()).orElse(null) instanceof ObjectStore.Listed ours)) {
      return true;
    }
    return commitTimesBeside(list).anyMatch(time -> !time.isBefore(ours.modified()));
  }

  private static Stream<Instant> commitTimesBeside(Location list) {
    return list.store().list(list.key().substring(0, list.key().lastIndexOf('/') + 1)).stream()
        .filter(file -> file.key().contains(".metadata.json"))
        .map(ObjectStore.Listed::modified);
  }
}
