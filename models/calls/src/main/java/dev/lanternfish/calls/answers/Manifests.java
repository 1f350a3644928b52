package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.answers.Manifest.Change;
import dev.lanternfish.calls.answers.ManifestWriter.Receipt;
import java.util.List;
import java.util.Optional;

/** A worker's way to the namespaces' manifests. Methods block, and any thread may use them. */
interface Manifests {
  /** This worker, as {@link Buyers} knows it. */
  long buyer();

  /** Has every change that was confirmed before this call. */
  Manifest read(long namespace);

  /**
   * A recent version, which costs the store nothing.
   *
   * @return empty if its writer has none, or no file has been removed since the given one
   */
  Optional<Manifest> peek(long namespace, Manifest known);

  /**
   * Returns once the newest version has the change, or has refused it. The removed files are
   * deleted a while later.
   *
   * @param urgent whether rows wait for it
   */
  Receipt enter(long namespace, Change change, boolean urgent);

  /** Has answers uploaded and entered with other workers'. Empty if the caller must do that. */
  Optional<Receipt> pool(long namespace, List<Entry> answers, boolean urgent);
}
