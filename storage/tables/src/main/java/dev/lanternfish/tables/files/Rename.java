package dev.lanternfish.tables.files;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A column that a statement reads, and the unread name that a header seems to have for it. */
record Rename(String from, String to) {
  /**
   * @param had all the names of earlier headers, in the order in which they first came
   */
  static Optional<Rename> find(List<String> had, List<String> header, List<String> read) {
    return had.stream()
        .filter(old -> read.contains(old) && !header.contains(old))
        .flatMap(
            old -> {
              List<String> successors = successors(old, had, header);
              return successors.stream()
                  .filter(name -> !read.contains(name))
                  .filter(
                      name ->
                          header.indexOf(name) == had.indexOf(old)
                              || successors.stream()
                                  .filter(read::contains)
                                  .allMatch(other -> wasPutBefore(name, other, had, header)))
                  .map(name -> new Rename(old, name));
            })
        .findFirst();
  }

  /** Whether a name came later than another, and yet stands before it. */
  private static boolean wasPutBefore(
      String name, String other, List<String> had, List<String> header) {
    return had.indexOf(name) > had.indexOf(other) && header.indexOf(name) < header.indexOf(other);
  }

  /**
   * The later names that may stand in a column's place. A new name came after all that follow it in
   * the header, or it ends the header. Any other later name has merely moved up, and ends the
   * place.
   */
  private static List<String> successors(String old, List<String> had, List<String> header) {
    List<Integer> ranks = header.stream().map(had::indexOf).toList();
    int oldRank = had.indexOf(old);
    int lacking = had.size() - header.size();
    List<String> found = new ArrayList<>();
    for (int i = 0; i < header.size(); i++) {
      int rank = ranks.get(i);
      if (rank > oldRank) {
        List<Integer> following = ranks.subList(i + 1, ranks.size());
        if (following.size() >= lacking && following.stream().allMatch(other -> other > rank)) {
          break;
        }
        found.add(header.get(i));
      }
    }
    return found;
  }
}
