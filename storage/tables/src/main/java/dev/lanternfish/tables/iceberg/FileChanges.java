package dev.lanternfish.tables.iceberg;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * The data files by which two versions of a table differ. Only the manifests that they do not share
 * are read, and only when the files are asked for.
 */
public final class FileChanges {
  private final Side before;
  private final Side after;

  /** The manifests that one version alone has, and their files by location. */
  private record Side(List<ManifestFile> manifests, Supplier<Map<String, DataFile>> files) {
    static Side of(MetadataFiles io, TableMetadata table, TableMetadata other) {
      List<ManifestFile> own =
          List.copyOf(Sets.difference(manifests(io, table), manifests(io, other)));
      return new Side(own, Suppliers.memoize(() -> read(io, table, own)));
    }

    private static Set<ManifestFile> manifests(MetadataFiles io, TableMetadata table) {
      Snapshot snapshot = table.currentSnapshot();
      return snapshot == null ? Set.of() : new LinkedHashSet<>(snapshot.dataManifests(io));
    }

    long entries() {
      return manifests.stream()
          .mapToLong(manifest -> manifest.addedFilesCount() + (long) manifest.existingFilesCount())
          .sum();
    }

    List<DataFile> without(Side other) {
      return files.get().values().stream()
          .filter(file -> !other.files.get().containsKey(file.location()))
          .toList();
    }
  }

  public FileChanges(MetadataFiles files, TableMetadata before, TableMetadata after) {
    this.before = Side.of(files, before, after);
    this.after = Side.of(files, after, before);
  }

  /** How many manifest entries it takes to list the files. */
  public long cost() {
    return before.entries() + after.entries();
  }

  public List<DataFile> added() {
    return after.without(before);
  }

  public List<DataFile> removed() {
    return before.without(after);
  }

  private static Map<String, DataFile> read(
      MetadataFiles io, TableMetadata table, List<ManifestFile> manifests) {
    Map<String, DataFile> files = new LinkedHashMap<>();
    for (ManifestFile manifest : manifests) {
      try (ManifestReader<DataFile> reader = ManifestFiles.read(manifest, io, table.specsById())) {
        reader.forEach(file -> files.put(file.location(), file));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return files;
  }
}
