package dev.lanternfish.core.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Describes one of the values that a {@link RowKey} is a digest of. Both lists have an entry for
 * each branch of a union, grouping set or row of a list, and otherwise one.
 *
 * @param sources hashes of the stored columns that it is made from, or empty if there are none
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
            .allMatch(i -> sources.get(i).equals(earlier.sources.get(i)))
        && IntStream.range(0, earlier.details.size()).noneMatch(i -> hasMoved(earlier, i));
  }

  private boolean hasMoved(KeyPart earlier, int branch) {
    String before = earlier.details.get(branch);
    return (branch >= details.size() || !details.get(branch).equals(before))
        && IntStream.range(0, details.size())
            .anyMatch(i -> details.get(i).equals(before) && isEdited(earlier, i));
  }

  private boolean isEdited(KeyPart earlier, int branch) {
    return branch >= earlier.details.size()
        || !details.get(branch).equals(earlier.details.get(branch));
  }

  /** Whether two branches over the same stored columns both differ from what they were. */
  public boolean mayHaveSwapped(KeyPart earlier) {
    List<String> edited =
        IntStream.range(0, Math.min(sources.size(), earlier.sources.size()))
            .filter(i -> isEdited(earlier, i) && !sources.get(i).isEmpty())
            .mapToObj(sources::get)
            .toList();
    return edited.stream().distinct().count() < edited.size();
  }
}
