package dev.lanternfish.scheduler.statement;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterators;
import com.google.common.primitives.Longs;
import dev.lanternfish.net.Peer;
import dev.lanternfish.tables.io.FileHomes;
import dev.lanternfish.tables.spi.Split;
import dev.lanternfish.tables.spi.SplitGroup;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A scan's splits, dealt so that a file goes to its {@linkplain FileHomes home}, which has it
 * cached. No worker waits: one that has read its own splits takes from the worker with most left,
 * and gets their bytes from there.
 */
final class SplitQueue {
  private static final int ALWAYS_WORTHWHILE = 64;
  private static final long ROWS_PER_WORKER = 500_000;
  private static final long BYTES_PER_WORKER = 64 << 20;

  private final Map<String, ArrayDeque<Split>> byHome = new HashMap<>();
  private final ArrayDeque<SplitGroup> unlisted = new ArrayDeque<>();
  private Predicate<Split> isWanted = _ -> true;

  /** Splits get their homes only as readers ask, since most large scans are held at once. */
  private Iterator<Split> homeless = Collections.emptyIterator();

  private final FileHomes<Peer> homes;

  /** Of those that are listed. */
  private int size;

  /** With one home, the splits keep their order for every reader. */
  SplitQueue(List<Split> splits, List<Peer> homes) {
    this.homes = new FileHomes<>(homes, Peer::name);
    size = splits.size();
    if (homes.size() == 1) {
      byHome.put(homes.getFirst().name(), new ArrayDeque<>(splits));
    } else {
      homeless = splits.iterator();
    }
  }

  /** Lists only the first group, which may block. */
  static SplitQueue inOrder(List<SplitGroup> groups, Peer home) {
    var queue = new SplitQueue(groups.getFirst().splits().get(), List.of(home));
    queue.unlisted.addAll(groups.subList(1, groups.size()));
    return queue;
  }

  boolean hasUnlisted() {
    return !unlisted.isEmpty();
  }

  /** The group that must be {@link #add added} before the next {@link #poll}, if any. */
  @Nullable SplitGroup dueGroup() {
    return size == 0 ? unlisted.peek() : null;
  }

  /** Does nothing if another reader has added the group first. */
  void add(SplitGroup group, List<Split> splits) {
    if (unlisted.remove(group)) {
      ArrayDeque<Split> only = byHome.values().iterator().next();
      splits.stream().filter(isWanted).forEach(only::add);
      size = only.size();
    }
  }

  /**
   * The workers that a scan is worth, in the order given. Each is one more link for every reader of
   * its rows, which costs more than a small part of the scan. The same files get the same workers.
   */
  static List<Peer> worthwhile(List<Split> splits, List<Peer> workers) {
    long rows = splits.stream().mapToLong(Split::rows).sum();
    long bytes = splits.stream().flatMap(SplitQueue::parts).mapToLong(Split::length).sum();
    long count = Longs.max(ALWAYS_WORTHWHILE, rows / ROWS_PER_WORKER, bytes / BYTES_PER_WORKER);
    long first =
        splits.stream().flatMap(SplitQueue::files).mapToLong(FileHomes::hash).min().orElse(0);
    Set<Peer> chosen =
        workers.stream()
            .sorted(
                Comparator.comparingLong(
                    each -> HashCommon.murmurHash3(FileHomes.hash(each.name()) ^ first)))
            .limit(count)
            .collect(Collectors.toSet());
    return workers.stream().filter(chosen::contains).toList();
  }

  @Nullable Split poll(Peer reader) {
    checkState(dueGroup() == null, "the next splits have not been listed");
    if (size == 0) {
      return null;
    }
    size--;
    ArrayDeque<Split> own = byHome.get(reader.name());
    while ((own == null || own.isEmpty()) && homeless.hasNext()) {
      sendHome(homeless.next());
      own = byHome.get(reader.name());
    }
    if (own != null && !own.isEmpty()) {
      return own.remove();
    }
    ArrayDeque<Split> longest =
        Collections.max(byHome.values(), Comparator.comparingInt(ArrayDeque::size));
    // From the far end, so that the same few files are shared from one scan to the next.
    return byHome.size() == 1 ? longest.removeFirst() : longest.removeLast();
  }

  private void sendHome(Split split) {
    String home = homes.of(split.file().uri()).name();
    byHome.computeIfAbsent(home, _ -> new ArrayDeque<>()).add(split);
  }

  /** Drops the splits that read none of the files that these do. */
  void keepFilesOf(List<Split> wanted) {
    Set<String> files = wanted.stream().flatMap(SplitQueue::files).collect(Collectors.toSet());
    isWanted = isWanted.and(split -> files(split).anyMatch(files::contains));
    Iterators.filter(homeless, isWanted::test).forEachRemaining(this::sendHome);
    byHome.values().forEach(own -> own.removeIf(isWanted.negate()));
    size = byHome.values().stream().mapToInt(ArrayDeque::size).sum();
  }

  private static Stream<String> files(Split split) {
    return parts(split).map(each -> each.file().uri());
  }

  private static Stream<Split> parts(Split split) {
    return Stream.concat(Stream.of(split), split.following().stream());
  }

  /** An estimate, while some are not listed. */
  int size() {
    return size + unlisted.stream().mapToInt(SplitGroup::size).sum();
  }

  boolean isEmpty() {
    return size == 0 && unlisted.isEmpty();
  }

  void clear() {
    homeless = Collections.emptyIterator();
    byHome.clear();
    unlisted.clear();
    size = 0;
  }
}
