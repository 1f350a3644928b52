package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.answers.Manifest.Change;
import dev.lanternfish.calls.answers.ManifestWriter.Receipt;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.store.ObjectStore;
import java.util.List;
import java.util.Optional;

/** The manifests of a store that has no workers. Each request goes to the store at once. */
record DirectManifests(ObjectStore store, long buyer) implements Manifests {
  DirectManifests(ObjectStore store) {
    this(store, 1);
  }

  @Override
  public Manifest read(long namespace) {
    return new ManifestVersions(store, namespace).read();
  }

  @Override
  public Optional<Manifest> peek(long namespace, Manifest known) {
    return Optional.of(read(namespace)).filter(next -> next.removals() != known.removals());
  }

  @Override
  public Receipt enter(long namespace, Change change, boolean urgent) {
    var committed = new ManifestVersions(store, namespace).commit(List.of(change));
    Manifest manifest = committed.manifest();
    return new Receipt(
        manifest.version(), manifest.removals(), committed.refused().isEmpty(), List.of());
  }

  @Override
  public Optional<Receipt> pool(long namespace, List<Entry> answers, boolean urgent) {
    return Optional.empty();
  }

  /** Merges the files, and deletes them at once. */
  void merge(List<AnswerFile> inputs, long nowMillis, AnswerLifetime lifetime) {
    long namespace = Samples.NAMESPACE.id();
    var merge = new RunMerge(store, namespace, inputs, nowMillis, lifetime, () -> false);
    new ManifestVersions(store, namespace).apply(merge.run(Manifest.SINCE_UNKNOWN, null));
  }

  /** Enters every file that the store has. */
  void enterAll() {
    AnswerFiles.record(store, AnswerFile.keys(AnswerFile.list(store, "")));
  }

  /** What {@code verify} says of the manifests, if it finds a file missing. */
  Optional<SqlException> missingFiles() {
    try {
      store.list("").stream()
          .filter(file -> AnswerFiles.isManifest(file.key()))
          .forEach(file -> AnswerFiles.verify(store, file));
      return Optional.empty();
    } catch (SqlException e) {
      return Optional.of(e);
    }
  }

  void deleteManifest() {
    store.list("").stream()
        .map(ObjectStore.Listed::key)
        .filter(AnswerFiles::isManifest)
        .forEach(store::delete);
  }
}
