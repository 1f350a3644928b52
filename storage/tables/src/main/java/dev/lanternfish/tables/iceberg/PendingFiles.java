package dev.lanternfish.tables.iceberg;

import dev.lanternfish.store.Requests;
import dev.lanternfish.store.catalog.Attachments;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/**
 * The manifests, manifest list and metadata file of a version that is being made. Nothing names
 * them until all are stored, so they are kept in memory and then written side by side.
 */
final class PendingFiles implements FileIO {
  private final transient MetadataFiles stored;
  private final transient Map<String, byte[]> pending = new ConcurrentHashMap<>();

  PendingFiles(MetadataFiles stored) {
    this.stored = stored;
  }

  void add(String uri, byte[] content) {
    pending.put(uri, content);
  }

  /** Takes the metadata file, which leads to the others. */
  void store(String root) {
    Requests.forEach(pending.entrySet(), file -> stored.write(file.getKey(), file.getValue()));
    stored.recent().add(new Attachments.Files(root, Map.copyOf(pending)));
  }

  @Override
  public InputFile newInputFile(String uri) {
    return pending.get(uri) instanceof byte[] content
        ? new InMemoryInputFile(uri, content)
        : stored.newInputFile(uri);
  }

  @Override
  public OutputFile newOutputFile(String uri) {
    return stored.newOutputFile(uri, this::add);
  }

  /** Such as a new manifest that was at once merged with others. */
  @Override
  public void deleteFile(String uri) {
    pending.remove(uri);
  }
}
