package dev.lanternfish.calls.answers;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Lists;
import dev.lanternfish.calls.answers.RunDirectory.Page;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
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
  private record Piece(BitSet shards, Supplier<byte[]> records) {
    List<Entry> entries(BitSet wanted) {
      List<Entry> entries = new ArrayList<>();
      if (!Entry.scan(records.get(), entries)) {
        throw new SqlException(SqlState.IO_ERROR, "the disk has damaged a scratch file of answers");
      }
      entries.removeIf(entry -> !wanted.get(entry.shard()));
      return entries;
    }
  }

  private final ObjectStore store;
  private final ObjectStore.Listed file;
  private final int pieceBytes;
  private final Function<BitSet, List<Supplier<List<Entry>>>> pieces;

  /** Blocks. It holds a run's answers two pieces at a time, and a segment's on the heap. */
  SortedAnswers(ObjectStore store, ObjectStore.Listed file, int pieceBytes) {
    this(store, file, pieceBytes, new Shelf(null));
  }

  /** The same, but a segment is read at once, and waits on the shelf. */
  SortedAnswers(ObjectStore store, ObjectStore.Listed file, int pieceBytes, Shelf shelf) {
    this.store = store;
    this.file = file;
    this.pieceBytes = pieceBytes;
    if (CacheNamespace.isRun(file.key())) {
      RunDirectory directory = RunDirectory.read(store, file);
      pieces = shards -> ofRun(directory, shards);
    } else {
      List<Piece> sorted =
          shelve(new SegmentReader(store, file, Segment.allShards(), Fetch.WHOLE).sorted(), shelf);
      pieces = shards -> ofSegment(sorted, shards);
    }
  }

  private List<Piece> shelve(List<Entry> sorted, Shelf shelf) {
    long average = Math.max(1, Entry.size(sorted) / Math.max(1, sorted.size()));
    return Lists.partition(sorted, (int) Math.max(1, pieceBytes / average)).stream()
        .map(some -> new Piece(Entry.shardsOf(some), shelf.keep(Entry.concat(some))))
        .toList();
  }

  private static List<Supplier<List<Entry>>> ofSegment(List<Piece> pieces, BitSet shards) {
    return pieces.stream()
        .filter(piece -> piece.shards().intersects(shards))
        .<Supplier<List<Entry>>>map(piece -> () -> piece.entries(shards))
        .toList();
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
            require(Entry.scan(Fetch.WHOLE.from(store, file, from, length), entries));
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
