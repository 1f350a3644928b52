package dev.lanternfish.store.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.Optional;

/**
 * The new files that values name. They travel between processes with those values, which spares
 * each a read. Only speed depends on them, since they are in the store too. No method blocks.
 */
public interface Attachments {
  Attachments NONE =
      new Attachments() {
        @Override
        public Optional<Files> of(String key, JsonNode value) {
          return Optional.empty();
        }

        @Override
        public void take(Files files) {}
      };

  /**
   * @param root the file that the value names, and that leads to the others
   */
  record Files(String root, Map<String, byte[]> contents) {}

  Optional<Files> of(String key, JsonNode value);

  void take(Files files);
}
