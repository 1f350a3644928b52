package dev.lanternfish.tables.iceberg;

import com.google.common.util.concurrent.MoreExecutors;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;

/** Lets Iceberg's library make a table's next version without committing it anywhere. */
public class MemoryOperations implements TableOperations {
  private final FileIO files;
  private final UnaryOperator<String> manifestLocation;
  private TableMetadata current;

  public MemoryOperations(
      TableMetadata current, FileIO files, UnaryOperator<String> manifestLocation) {
    this.current = current;
    this.files = files;
    this.manifestLocation = manifestLocation;
  }

  /** Writes the manifests of a change, on this thread, and returns the version that has it. */
  public TableMetadata apply(Function<BaseTable, SnapshotUpdate<?>> change) {
    SnapshotUpdate<?> update = change.apply(new BaseTable(this, current.uuid(), _ -> {}));
    update.scanManifestsWith(MoreExecutors.newDirectExecutorService());
    update.writeManifestsWith(MoreExecutors.newDirectExecutorService(), 1);
    update.commit();
    return current;
  }

  @Override
  public TableMetadata current() {
    return current;
  }

  @Override
  public TableMetadata refresh() {
    return current;
  }

  @Override
  public void commit(TableMetadata base, TableMetadata next) {
    current = next;
  }

  @Override
  public FileIO io() {
    return files;
  }

  @Override
  public String metadataFileLocation(String name) {
    return manifestLocation.apply(name);
  }

  /** Iceberg asks it to name a file for deletion vectors, even though there are none. */
  @Override
  public LocationProvider locationProvider() {
    return LocationProviders.locationsFor(current.location(), Map.of());
  }
}
