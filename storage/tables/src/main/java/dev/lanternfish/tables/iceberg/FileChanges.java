package dev.lanternfish.tables.iceberg;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * The data and delete files by which two versions of a table differ. Only the manifests that they
 * do not share are read, and only when the files are asked for.
 */
public final class FileChanges {
  private final Side before;
  private final Side after;

  /** The manifests that one version alone has, and their files by location. */
  private record Side(List<ManifestFile> manifests, Supplier<Map<String, ContentFile<?>>> files) {
    static Side of(TableFiles table, TableFiles other) {
      List<ManifestFile> own = List.copyOf(Sets.difference(manifests(table), manifests(other)));
      return new Side(own, Suppliers.memoize(() -> read(table, own)));
    }

    private static Set<ManifestFile> manifests(TableFiles table) {
      Snapshot snapshot = table.table().currentSnapshot();
      return snapshot == null ? Set.of() : new LinkedHashSet<>(table.manifests(snapshot));
    }

    private static Map<String, ContentFile<?>> read(TableFiles table, List<ManifestFile> own) {
      Map<String, ContentFile<?>> files = new LinkedHashMap<>();
      table.contents(own).forEach(file -> files.put(file.location(), file));
      return files;
    }

    long entries() {
      return manifests.stream()
          .mapToLong(manifest -> manifest.addedFilesCount() + (long) manifest.existingFilesCount())
          .sum();
    }

    List<ContentFile<?>> without(Side other) {
      return files.get().values().stream()
          .filter(file -> !other.files.get().containsKey(file.location()))
          .toList();
    }
  }

  public FileChanges(MetadataFiles files, TableMetadata before, TableMetadata after) {
    this.before = Side.of(new TableFiles(files, before), new TableFiles(files, after));
    this.after = Side.of(new TableFiles(files, after), new TableFiles(files, before));
  }

  /** How many manifest entries it takes to list the files. */
  public long cost() {
    return before.entries() + after.entries();
  }

  public List<DataFile> addedData() {
    return added().stream().filter(DataFile.class::isInstance).map(DataFile.class::cast).toList();
  }

  /** Whether a data file that was added has deleted rows. */
  public boolean addsMarkedData() {
    return addedData().stream().map(DataFile::location).anyMatch(changedData()::contains);
  }

  /** The data files that were removed, or from which rows were deleted. */
  public Set<String> changedData() {
    return Stream.concat(
            removed().stream().filter(DataFile.class::isInstance).map(ContentFile::location),
            added().stream()
                .filter(DeleteFile.class::isInstance)
                .map(file -> ((DeleteFile) file).referencedDataFile()))
        .collect(Collectors.toSet());
  }

  List<ContentFile<?>> added() {
    return after.without(before);
  }

  List<ContentFile<?>> removed() {
    return before.without(after);
  }
}
