package dev.lanternfish.tables.load;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What a table's record says of a file.
 *
 * @param quarantine null if it is loaded
 * @param at null if 0.5.0 or an earlier release loaded it
 */
public record RecordedFile(String uri, @Nullable QuarantinedFile quarantine, @Nullable Instant at) {
  /** As the option {@code filename} gives it. */
  public String path() {
    return uri.replaceFirst("^file://", "");
  }
}
