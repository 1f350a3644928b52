package dev.lanternfish.core.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Describes one of the values that a {@link RowKey} is a digest of. Both lists have an entry for
 * each branch of a union or each grouping set, and otherwise one.
 *
 * @param sources hashes of the stored columns that it is made from
 * @param details hashes that tell apart the values of one source. They may change while the value
 *     does not.
 * @param dependent whether the key tells rows apart without it, as with a scalar subquery's row
 */
public record KeyPart(
    List<String> sources,
    List<String> details,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean dependent) {
  /** Whether this gives a row the value that the other gave it. Last branches may come and go. */
  public boolean continues(KeyPart earlier) {
    return IntStream.range(0, Math.min(sources.size(), earlier.sources.size()))
        .allMatch(i -> sources.get(i).equals(earlier.sources.get(i)) && !hasMoved(earlier, i));
  }

  private boolean hasMoved(KeyPart earlier, int branch) {
    String before = earlier.details.get(branch);
    return !details.get(branch).equals(before) && details.contains(before);
  }
}
