package dev.lanternfish.store.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/**
 * Makes one value of what many commits add to a key, as one snapshot takes many appends to a table.
 * It runs in the process that writes their entry, and for several keys at once.
 */
public interface Combiner {
  Combiner NONE =
      (_, key, _) -> {
        throw new IllegalStateException("nothing combines additions to " + key);
      };

  /** Returns once the files that the change names are durable. It may never be committed. */
  Change combine(CatalogSnapshot catalog, String key, List<JsonNode> additions);
}
