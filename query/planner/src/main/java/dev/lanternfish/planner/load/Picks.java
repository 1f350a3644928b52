package dev.lanternfish.planner.load;

import static java.util.stream.Collectors.toSet;

import dev.lanternfish.planner.load.Influence.Trait;
import dev.lanternfish.planner.load.Pick.Among;
import dev.lanternfish.planner.load.Pick.End;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Reads from a statement's orders what it means for the files that lose to other new ones. */
final class Picks {
  enum Losers {
    WAIT,
    ARE_SUPERSEDED,
    /** Duplicates and a backlog for each key are written alike. */
    MAY_BE_COPIES,
    UNKNOWN
  }

  /** A value, and which end of it comes first. */
  record Key(Influence value, End first) {}

  private static final Influence PREFERRED = Influence.of(new Pick(End.GREATEST, Among.FILES));
  private static final Influence BOTH =
      PREFERRED.and(Influence.of(new Pick(End.LEAST, Among.FILES)));

  private Picks() {}

  /** The first key decides. A preferred kind of file supersedes the others, as the newest does. */
  static Influence ofRanking(List<Key> order, boolean forEachKey) {
    if (order.isEmpty()) {
      return Influence.of(Trait.UNDIRECTED);
    }
    Key first = order.getFirst();
    if (forEachKey) {
      return (isKind(first) ? PREFERRED : by(first)).mapPicks(Pick::forEachKey);
    }
    Influence next = byFirst(order).orElse(PREFERRED);
    return isKind(first) ? PREFERRED.and(next) : next;
  }

  /** In a queue, a preferred kind only goes ahead. */
  static Influence ofLimit(List<Key> order) {
    return byFirst(order).orElse(BOTH);
  }

  /** Nothing but a time or a name tells {@code day DESC, shop} from {@code priority DESC, day}. */
  private static Optional<Influence> byFirst(List<Key> order) {
    List<Key> keys = order.stream().filter(key -> !isKind(key)).toList();
    if (keys.isEmpty()) {
      return Optional.empty();
    }
    Key first = keys.getFirst();
    boolean mayBeQueue =
        first.value.only(Trait.TIME, Trait.NAMED_TIME, Trait.FILENAME).equals(Influence.NONE)
            && keys.stream()
                .filter(key -> key.value.has(Trait.TIME) || !key.value.has(Trait.FILENAME))
                .anyMatch(key -> ends(by(key), _ -> true).contains(End.LEAST));
    Influence picks = by(first);
    return Optional.of(
        mayBeQueue ? picks.and(picks.mapPicks(pick -> new Pick(End.LEAST, pick.among()))) : picks);
  }

  private static boolean isKind(Key key) {
    return key.value.trend().equals(Influence.NONE);
  }

  private static Influence by(Key key) {
    Among among = key.value.has(Trait.FIELD) ? Among.ROWS : Among.FILES;
    Influence picks = key.value.has(Trait.PATH) ? Influence.of(Trait.TIME) : Influence.NONE;
    if (key.value.has(Trait.RISING)) {
      picks = picks.and(Influence.of(new Pick(key.first, among)));
    }
    return key.value.has(Trait.FALLING)
        ? picks.and(Influence.of(new Pick(key.first.opposite(), among)))
        : picks;
  }

  /** Of a comparison that does not seek this end, as {@code day < max(day)} does not. */
  static Influence without(End end, Influence side) {
    Influence rest = side.keepPicks(pick -> pick.end() != end);
    return end == End.LEAST && !rest.equals(side) ? rest.with(Trait.UNDIRECTED) : rest;
  }

  static Influence withoutEither(Influence side) {
    return without(End.LEAST, without(End.GREATEST, side));
  }

  /** A rank that is to reach a count, or is taken from one, may seek the other end of its order. */
  static Influence fromTheEnd(Influence count, Influence rank) {
    return count.has(Trait.UNDIRECTED)
            && count.picks().isEmpty()
            && rank.trend().equals(Trends.UNKNOWN)
        ? rank.asCause().mapPicks(pick -> new Pick(pick.end().opposite(), pick.among()))
        : Influence.NONE;
  }

  /** Picks of whole files decide, and must agree. Those of single rows count only without them. */
  static Losers judge(List<Influence> tests) {
    Influence all = Influence.all(tests);
    Set<Pick> ofRows =
        tests.stream()
            .filter(Picks::isOfRows)
            .flatMap(test -> test.picks().stream())
            .filter(pick -> pick.among() != Among.FILES)
            .collect(toSet());
    Set<End> ends = ends(all, pick -> !ofRows.contains(pick) && !pick.isForEachKey());
    if (ends.isEmpty()) {
      if (tests.stream().anyMatch(test -> test.has(Trait.UNDIRECTED) && !isOfRows(test))) {
        return Losers.UNKNOWN;
      }
      ends = ends(all, pick -> !ofRows.contains(pick));
    }
    if (ends.contains(End.LEAST)) {
      return ends.size() == 1 ? Losers.WAIT : Losers.UNKNOWN;
    }
    return ends.isEmpty() && ofRows.contains(new Pick(End.LEAST, Among.COPIES))
        ? Losers.MAY_BE_COPIES
        : Losers.ARE_SUPERSEDED;
  }

  private static boolean isOfRows(Influence test) {
    return test.has(Trait.CONTENT)
        && (test.has(Trait.FIELD) || test.picks().stream().anyMatch(Pick::isForEachKey));
  }

  private static Set<End> ends(Influence all, Predicate<Pick> counts) {
    return all.picks().stream().filter(counts).map(Pick::end).collect(toSet());
  }
}
