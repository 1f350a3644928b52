package dev.lanternfish.store.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Comparators;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What clients do with a catalog and are told, checked against one serial order. Each commit adds
 * its name to a list, either itself or through the combiner, and counts itself.
 */
final class CommitHistory {
  private static final String COUNT = "count";
  private static final List<String> LISTS = List.of("list/own", "list/a", "list/b");

  /** A commit's way to the catalog: its own list, or an addition to one of the others. */
  static final int WAYS = LISTS.size();

  private final Set<String> acknowledged = new HashSet<>();
  private final Set<String> absent = new HashSet<>();
  private final Map<Object, Set<String>> open = new HashMap<>();

  /** Of the reads that gave each version. */
  private final Map<Long, Instant> lastBegun = new HashMap<>();

  private final Map<Long, Instant> firstEnded = new HashMap<>();

  /** The newest that any client has been given. */
  private CatalogSnapshot newest = CatalogSnapshot.EMPTY;

  private int sent;
  int inDoubt;

  int acknowledged() {
    return acknowledged.size();
  }

  /** Throws what the catalog does. */
  void commit(Object process, Catalog catalog, int way, BooleanSupplier cancelled) {
    String name = String.valueOf(sent++);
    CatalogSnapshot due = newest;
    String list = LISTS.get(way);
    Function<CatalogSnapshot, Change> count =
        base -> {
          if (cancelled.getAsBoolean()) {
            throw new SqlException(SqlState.QUERY_CANCELED, "cancelled");
          } else if (count(base) < count(due)) {
            throw new IllegalStateException("refused on a catalog that was out of date");
          }
          return Change.NONE.put(COUNT, count(base) + 1);
        };
    openOf(process).add(name);
    try {
      CatalogSnapshot after =
          way > 0
              ? catalog.add(list, name, count)
              : catalog.commit(base -> count.apply(base).put(list, text(base, list) + name + " "));
      assertThat(after.version()).as("the version of a commit").isGreaterThan(due.version());
      assertThat(text(after, list)).as("the list after a commit").contains(name + " ");
      acknowledged.add(name);
      see(after, due);
    } catch (SqlException e) {
      if (e.state() != SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        absent.add(name);
      } else {
        inDoubt++;
        look(Set.of(name), catalog::snapshot);
      }
      throw e;
    } finally {
      openOf(process).remove(name);
    }
  }

  void read(Supplier<CatalogSnapshot> read) {
    CatalogSnapshot due = newest;
    Instant began = Instant.now();
    CatalogSnapshot found = read.get();
    lastBegun.merge(found.version(), began, Comparators::max);
    firstEnded.putIfAbsent(found.version(), Instant.now());
    see(found, due);
  }

  /**
   * A commit's time follows the start of every read that missed it, and precedes the end of every
   * read that saw it. One thread runs at a time, so the real clock orders the simulation's steps.
   */
  void checkTimes(Catalog catalog) {
    Duration rounding = Duration.ofNanos(10_000);
    lastBegun.forEach(
        (version, began) -> {
          assertThat(catalog.commitAt(version).time())
              .as("the time of commit %d, which a read saw", version)
              .isBefore(firstEnded.get(version).plus(rounding));
          if (version < catalog.cached().version()) {
            assertThat(catalog.commitAt(version + 1).time())
                .as("the time of commit %d, which a read missed", version + 1)
                .isAfter(began.minus(rounding));
          }
        });
  }

  /** The client of each commit that a dead process left open looks for it through another. */
  void lookAfterLoss(Object dead, Catalog other) {
    look(openOf(dead), () -> other.settleAfter(other.snapshot()));
  }

  /** What a client has found absent must stay so. */
  private void look(Set<String> names, Supplier<CatalogSnapshot> read) {
    CatalogSnapshot due = newest;
    CatalogSnapshot found = read.get();
    see(found, due);
    List<String> present = names(found);
    names.forEach(name -> (present.contains(name) ? acknowledged : absent).add(name));
  }

  private Set<String> openOf(Object process) {
    return open.computeIfAbsent(process, _ -> new LinkedHashSet<>());
  }

  /** All the versions that clients get must lie on one line, and none before what was due. */
  private void see(CatalogSnapshot seen, CatalogSnapshot due) {
    assertThat(seen.version()).as("a version that was read").isGreaterThanOrEqualTo(due.version());
    CatalogSnapshot earlier = seen.version() < newest.version() ? seen : newest;
    CatalogSnapshot later = seen.version() < newest.version() ? newest : seen;
    if (earlier.version() == later.version()) {
      assertThat(earlier.lastEntry()).as("the entry of a version").isEqualTo(later.lastEntry());
    }
    for (String list : LISTS) {
      assertThat(text(later, list).startsWith(text(earlier, list))).as("lists only grow").isTrue();
    }
    newest = later;
  }

  void checkEnd(CatalogSnapshot end) {
    see(end, newest);
    List<String> names = names(end);
    Set<String> distinct = new HashSet<>(names);
    assertThat(names.size()).as("commits, with their repeats").isEqualTo(distinct.size());
    assertThat(count(end)).as("commits that counted themselves").isEqualTo(names.size());
    assertThat(acknowledged.stream().filter(name -> !distinct.contains(name))).as("lost").isEmpty();
    assertThat(absent.stream().filter(distinct::contains)).as("failed, yet there").isEmpty();
  }

  private static int count(CatalogSnapshot catalog) {
    return catalog.get(COUNT, Integer.class).orElse(0);
  }

  private static String text(CatalogSnapshot catalog, String list) {
    return catalog.get(list, String.class).orElse("");
  }

  private static List<String> names(CatalogSnapshot catalog) {
    List<String> names = new ArrayList<>();
    for (String list : LISTS) {
      Splitter.on(' ').omitEmptyStrings().split(text(catalog, list)).forEach(names::add);
    }
    return names;
  }
}
