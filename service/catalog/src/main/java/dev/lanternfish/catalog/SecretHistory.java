package dev.lanternfish.catalog;

import static java.util.function.Predicate.not;

import com.google.common.collect.Streams;
import dev.lanternfish.store.catalog.Catalog;
import java.util.List;

/**
 * The cluster secrets that coordinators have had, by marks that do not give them away. It lets one
 * that missed a change find that out.
 *
 * @param current oldest first
 */
public record SecretHistory(List<String> current, List<String> withdrawn) {
  private static final Keyspace<SecretHistory> KEYSPACE =
      Keyspace.of("secret-history", SecretHistory.class);
  private static final String NAME = "cluster";
  static final SecretHistory NONE = new SecretHistory(List.of(), List.of());

  public static SecretHistory in(CatalogView catalog) {
    return catalog.get(KEYSPACE, NAME).orElse(NONE);
  }

  /** Notes the secrets that a coordinator has started with, or has changed to. */
  public static void record(Catalog store, List<String> marks) {
    Edit record =
        catalog -> {
          SecretHistory next = in(catalog).after(marks);
          if (!next.equals(in(catalog))) {
            catalog.put(KEYSPACE, NAME, next);
          }
        };
    store.commit(record::changeOf);
  }

  public boolean rulesOut(List<String> marks) {
    return withdrawn.containsAll(marks);
  }

  /**
   * Only whoever keeps a newer secret withdraws an older one. So a coordinator that is behind, or
   * has a mistyped secret, rules out no other.
   */
  SecretHistory after(List<String> marks) {
    List<String> kept = current.stream().dropWhile(not(marks::contains)).toList();
    List<String> dropped =
        kept.isEmpty() ? List.of() : current.subList(0, current.size() - kept.size());
    return new SecretHistory(
        Streams.concat(withdrawn.stream().filter(marks::contains), kept.stream(), marks.stream())
            .distinct()
            .toList(),
        Streams.concat(withdrawn.stream(), dropped.stream()).filter(not(marks::contains)).toList());
  }
}
