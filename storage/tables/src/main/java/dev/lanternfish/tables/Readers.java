package dev.lanternfish.tables;

import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** The coordinators that share a store, as a collection on one of them sees them. */
public interface Readers {
  /**
   * @param oldest the oldest version that any of them may be reading
   * @param ended the holders of pins whose processes are known to have ended
   */
  record Use(OptionalLong oldest, Set<String> ended) {}

  /** The name under which this coordinator holds its pin. */
  String self();

  /**
   * Asks each for its {@link Tables#oldestOpenVersion}.
   *
   * @param pins by holder, the oldest version that one which cannot be asked may be reading
   */
  Use ask(Map<String, Long> pins);
}
