package dev.lanternfish.calls.answers;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import dev.lanternfish.store.ObjectStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds out whether files of answers can be done without, by looking for each of their answers in
 * other files. Both sides are read once, side by side, in a run's order.
 *
 * @param scratch a folder for the segments that do not fit on the heap
 */
record Coverage(ObjectStore store, Path scratch) {
  private static final int READ_BYTES = 16 << 20;

  private record Sought(Entry entry, AnswerFile file) {}

  /**
   * Those of the files with a needed answer that the others lack. A newer answer to the same text
   * will do. Blocks, and fails if a file cannot be read.
   */
  List<AnswerFile> uncovered(
      List<AnswerFile> files, List<AnswerFile> others, Predicate<Entry> isNeeded) {
    BitSet shards = new BitSet();
    files.forEach(file -> shards.or(file.name().possibleShards()));
    List<AnswerFile> heirs =
        others.stream().filter(file -> file.name().mayHoldAny(shards)).toList();
    int pieceBytes = Math.ceilDiv(READ_BYTES, Math.max(4, files.size() + heirs.size()));
    Set<String> lacking = new HashSet<>();
    try (var shelf = new Shelf(scratch)) {
      List<Iterator<Sought>> ofFiles = new ArrayList<>();
      for (AnswerFile file : files) {
        ofFiles.add(
            Iterators.transform(
                Iterators.filter(open(file, pieceBytes, shelf).of(shards), isNeeded::test),
                entry -> new Sought(entry, file)));
      }
      Iterator<Sought> sought =
          Iterators.mergeSorted(ofFiles, Comparator.comparing(Sought::entry, Entry.RUN_ORDER));
      PeekingIterator<Entry> held =
          Iterators.peekingIterator(
              Iterators.mergeSorted(
                  heirs.stream().map(heir -> open(heir, pieceBytes, shelf).of(shards)).toList(),
                  Entry.RUN_ORDER));
      while (sought.hasNext() && lacking.size() < files.size()) {
        Sought next = sought.next();
        if (!skipTo(next.entry(), held)) {
          lacking.add(next.file().key());
        }
      }
    }
    return files.stream().filter(file -> lacking.contains(file.key())).toList();
  }

  private SortedAnswers open(AnswerFile file, int pieceBytes, Shelf shelf) {
    return file.read(store, listed -> new SortedAnswers(store, listed, pieceBytes, shelf));
  }

  /** Stops at the newest answer to the entry's text, and says whether it is new enough. */
  private static boolean skipTo(Entry entry, PeekingIterator<Entry> held) {
    for (; held.hasNext(); held.next()) {
      Entry own = Objects.requireNonNull(held.peek());
      if (own.compareKey(entry) == 0) {
        return own.storedAtMillis() >= entry.storedAtMillis();
      }
      if (Entry.RUN_ORDER.compare(own, entry) > 0) {
        break;
      }
    }
    return false;
  }
}
