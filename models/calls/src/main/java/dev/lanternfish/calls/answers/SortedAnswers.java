package dev.lanternfish.calls.answers;

import com.google.common.collect.AbstractIterator;
import dev.lanternfish.calls.answers.RunDirectory.Page;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads some shards of a segment or a run in a run's order, and fails on any damage. */
final class SortedAnswers {
  private final ObjectStore store;
  private final ObjectStore.Listed file;
  private final int pieceBytes;
  private final Function<BitSet, List<Supplier<List<Entry>>>> pieces;

  /** Blocks. It holds two pieces at a time. */
  SortedAnswers(ObjectStore store, ObjectStore.Listed file, int pieceBytes) {
    this.store = store;
    this.file = file;
    this.pieceBytes = pieceBytes;
    if (CacheNamespace.isRun(file.key())) {
      RunDirectory directory = RunDirectory.read(store, file);
      pieces = shards -> ofRun(directory, shards);
    } else {
      var reader = new SegmentReader(store, file);
      require(reader.hasSoundDirectory());
      pieces = shards -> reader.sortedPieces(shards, pieceBytes);
    }
  }

  /** Each piece is read while the one before it is used. */
  Iterator<Entry> of(BitSet shards) {
    Iterator<Supplier<List<Entry>>> left = pieces.apply(shards).iterator();
    Supplier<@Nullable CompletableFuture<List<Entry>>> fetch =
        () ->
            left.hasNext()
                ? CompletableFuture.supplyAsync(left.next(), Thread::startVirtualThread)
                : null;
    return new AbstractIterator<>() {
      private @Nullable CompletableFuture<List<Entry>> next = fetch.get();
      private Iterator<Entry> piece = Collections.emptyIterator();

      @Override
      protected @Nullable Entry computeNext() {
        while (!piece.hasNext() && next != null) {
          try {
            piece = next.join().iterator();
          } catch (CompletionException e) {
            throw SqlException.from(e);
          }
          next = fetch.get();
        }
        return piece.hasNext() ? piece.next() : endOfData();
      }
    };
  }

  private List<Supplier<List<Entry>>> ofRun(RunDirectory directory, BitSet shards) {
    List<Supplier<List<Entry>>> found = new ArrayList<>();
    List<Page> pages = directory.pagesOf(shards);
    for (int next = 0; next < pages.size(); ) {
      long from = pages.get(next).offset();
      long to = from;
      while (next < pages.size() && pages.get(next).offset() == to && to - from < pieceBytes) {
        to += pages.get(next++).bytes();
      }
      int length = Math.toIntExact(to - from);
      found.add(
          () -> {
            List<Entry> entries = new ArrayList<>();
            require(Entry.scan(Records.fetch(store, file, from, length), entries));
            return entries;
          });
    }
    return found;
  }

  private void require(boolean sound) {
    if (!sound) {
      throw StoreException.damaged(store.uri(file.key()), null);
    }
  }
}
