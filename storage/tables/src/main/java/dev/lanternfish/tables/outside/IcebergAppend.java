package dev.lanternfish.tables.outside;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.Requests;
import dev.lanternfish.tables.commit.CommitAttempt;
import dev.lanternfish.tables.commit.OutsideCommit;
import dev.lanternfish.tables.commit.OutsideWrite;
import dev.lanternfish.tables.commit.OutsideWrite.Outcome;
import dev.lanternfish.tables.iceberg.DecodedFiles;
import dev.lanternfish.tables.iceberg.MemoryOperations;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.iceberg.TableEditor;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.outside.IcebergRestCatalog.Loaded;
import dev.lanternfish.tables.schema.TableSchema;
import dev.lanternfish.tables.spi.WrittenFile;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/** Adds data files to a catalog's table, or creates the table with them, in one snapshot. */
public final class IcebergAppend implements OutsideWrite {
  private final IcebergTarget target;
  private final List<WrittenFile> written;
  private final String queryId;
  private final long snapshotId;
  private volatile TableMetadata latest;
  private volatile Optional<Loaded> lastFound = Optional.empty();
  private volatile boolean filesChecked;
  private volatile @Nullable LookUp lookUp;

  private record LookUp(InsertedKeys keys, Function<String, SqlException> conflict) {}

  IcebergAppend(IcebergTarget target, List<WrittenFile> written, String queryId) {
    this.target = target;
    this.written = written;
    this.queryId = queryId;
    snapshotId = Hashing.sha256().hashString(queryId, UTF_8).asLong() & Long.MAX_VALUE;
    latest = target.metadata();
  }

  /**
   * Has the commit fail if another writer may have added the same keys meanwhile.
   *
   * @param keys the positions of the columns by which the rows were found to be missing
   * @param conflict makes the error from its message
   */
  public void relyOnAbsence(List<Set<Integer>> keys, Function<String, SqlException> conflict) {
    lookUp = keys.isEmpty() ? null : new LookUp(new InsertedKeys(target, written, keys), conflict);
  }

  /** The ids of the written columns. A new table's are known only once an attempt is prepared. */
  public List<String> columnIds() {
    return TableSchema.of(target.metadata()).columnIds(latest.uuid());
  }

  @Override
  public OptionalLong landedRows() {
    return lastFound
        .map(table -> new SnapshotEvidence(target, snapshotId).addedRows(table.metadata()))
        .orElse(OptionalLong.empty());
  }

  @Override
  public OutsideWrite.State read() {
    Optional<Loaded> found = target.load();
    lastFound = found;
    var evidence = new SnapshotEvidence(target, snapshotId);
    return new OutsideWrite.State() {
      @Override
      public Outcome outcomeOf(@Nullable CommitAttempt open) {
        return evidence.outcomeOf(found, (CommitAttempt.Snapshot) open);
      }

      @Override
      public Outcome outcomeSince(Unrecorded past) {
        return evidence.outcomeOfUnrecorded(found, past);
      }

      @Override
      public OutsideWrite.Request prepare(@Nullable CommitAttempt open) {
        Loaded base =
            target.isNew()
                ? target.stageAgain()
                : found
                    .filter(table -> table.metadata().uuid().equals(target.metadata().uuid()))
                    .orElseThrow(IcebergAppend.this::changed);
        return request(base, (CommitAttempt.Snapshot) open);
      }
    };
  }

  private OutsideWrite.Request request(Loaded base, CommitAttempt.@Nullable Snapshot open) {
    if (!WritableColumns.stillFit(target.metadata(), base.metadata())) {
      throw changed();
    }
    if (lookUp instanceof LookUp made && made.keys.mayBeIn(base.metadata())) {
      throw made.conflict.apply(
          "could not serialize access: table \"%s\" may have gained the rows that this write found missing"
              .formatted(target.source().name()));
    }
    requireFiles();
    TableMetadata next = withSnapshot(base.metadata());
    latest = next;
    Snapshot added = next.currentSnapshot();
    String firstList = open == null ? added.manifestListLocation() : open.manifestList();
    return new OutsideWrite.Request() {
      @Override
      public CommitAttempt attempt() {
        return new CommitAttempt.Snapshot(
            target.source(), next.uuid(), snapshotId, added.sequenceNumber(), firstList);
      }

      @Override
      public void send() {
        var _ =
            target.ask(
                client -> {
                  if (target.isNew()) {
                    CatalogHttp.withIdempotencyKey(
                        creationKey(firstList), () -> client.commit(base, next));
                  } else {
                    client.commit(base, next);
                  }
                  return true;
                });
      }
    };
  }

  /**
   * A creation needs only a free name, so a late one could bring back a dropped table. All attempts
   * that may still arrive therefore share a key, which must be a UUID of version 7.
   */
  private UUID creationKey(String firstManifestList) {
    long bits = Hashing.sha256().hashString(firstManifestList, UTF_8).asLong();
    return new UUID(
        target.metadata().lastUpdatedMillis() << 16 | 0x7000, bits >>> 2 | Long.MIN_VALUE);
  }

  /** To the other engines' upkeep, the files of a job that was paused for days are orphans. */
  private void requireFiles() {
    if (!filesChecked) {
      Requests.forEach(
          paths(),
          path -> {
            Location file = target.files().resolve(path);
            if (file.store().stat(file.key()).isEmpty()) {
              throw new SqlException(
                  SqlState.UNDEFINED_FILE,
                  "\"%s\" was deleted before it could be committed: run the statement afresh"
                      .formatted(path));
            }
          });
      filesChecked = true;
    }
  }

  private TableMetadata withSnapshot(TableMetadata base) {
    String folder = IcebergTarget.folder(base, TableProperties.WRITE_METADATA_LOCATION, "metadata");
    var operations =
        new MemoryOperations(base, new MetadataFiles(target.files()), name -> folder + name) {
          @Override
          public long newSnapshotId() {
            return snapshotId;
          }
        };
    return operations.apply(
        table -> {
          AppendFiles append = table.newAppend().set("lanternfish.query-id", queryId);
          DecodedFiles.of(base, written).forEach(append::appendFile);
          return append;
        });
  }

  private SqlException changed() {
    return new OutsideCommit.Failure(
        SqlState.SERIALIZATION_FAILURE,
        "table \"%s\" was dropped, renamed or altered while it was being written"
            .formatted(target.source().name()));
  }

  private List<String> paths() {
    return Lists.transform(
        written, file -> TableEditor.dataFile(target.metadata(), file).location());
  }

  @Override
  public void discard() {
    Thread.startVirtualThread(() -> Requests.forEach(paths(), target::delete));
  }
}
