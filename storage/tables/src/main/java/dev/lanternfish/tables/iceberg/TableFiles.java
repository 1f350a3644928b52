package dev.lanternfish.tables.iceberg;

import com.google.common.collect.Streams;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.StoreException;
import java.io.IOException;
import java.util.List;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/** Reads the levels of a table's tree of files. An error names the file that could not be read. */
public record TableFiles(MetadataFiles files, TableMetadata table) {
  public List<ManifestFile> manifests(Snapshot snapshot) {
    try {
      return snapshot.allManifests(files);
    } catch (RuntimeException e) {
      throw failure(snapshot.manifestListLocation(), e);
    }
  }

  /** The data files or the delete files that a manifest lists. */
  public List<ContentFile<?>> contents(ManifestFile manifest) {
    try (ManifestReader<? extends ContentFile<?>> reader =
        manifest.content() == ManifestContent.DATA
            ? ManifestFiles.read(manifest, files, table.specsById())
            : ManifestFiles.readDeleteManifest(manifest, files, table.specsById())) {
      return DecodedFiles.list(table, Streams.stream(reader.iterator()));
    } catch (IOException | RuntimeException e) {
      throw failure(manifest.path(), e);
    }
  }

  List<ContentFile<?>> contents(List<ManifestFile> manifests) {
    return DecodedFiles.list(table, manifests.stream().flatMap(each -> contents(each).stream()));
  }

  private static SqlException failure(String uri, Exception cause) {
    return cause instanceof SqlException named ? named : StoreException.damaged(uri, cause);
  }
}
