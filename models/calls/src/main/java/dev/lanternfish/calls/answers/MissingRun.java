package dev.lanternfish.calls.answers;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;

/** A look-up needs a run that the manifest names and the store lacks. */
final class MissingRun extends SqlException {
  final String key;

  MissingRun(String key, String uri) {
    super(
        SqlState.UNDEFINED_FILE,
        ("cannot read stored answers: file \"%s\" does not exist; restore the file, or buy the answers"
                + " again with CLEAR MODEL CACHE (if they are a materialized view's, drop the view first)")
            .formatted(uri));
    this.key = key;
  }
}
