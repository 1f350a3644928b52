package dev.lanternfish.calls.answers;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;

/** A look-up needs a run that the manifest names and the store lacks. */
final class MissingRun extends SqlException {
  final String key;

  MissingRun(ObjectStore store, String key) {
    super(
        SqlState.UNDEFINED_FILE,
        ("cannot read stored answers: file \"%s\" does not exist; restore the file, or delete every"
                + " .manifest in \"%s\" to go on with the files that are there, or buy all answers again"
                + " with CLEAR MODEL CACHE (if they are a materialized view's, drop the view first)")
            .formatted(
                store.uri(key), store.uri(CacheNamespace.runPrefix(CacheNamespace.ofFile(key)))));
    this.key = key;
  }
}
