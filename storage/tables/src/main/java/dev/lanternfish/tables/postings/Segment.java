package dev.lanternfish.tables.postings;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.expr.search.TextQuery;
import dev.lanternfish.store.Requests;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The index of a run of a data file's rows, which it numbers from 0. Its dictionary is sorted, and
 * cut into blocks whose first terms are held here. Thread-safe.
 */
final class Segment {
  static final int INLINE = 0;
  static final int APART = 1;

  /** Starts the terms that are no stems, and that only prefixes look for. No word starts so. */
  static final String AS_WRITTEN = " ";

  /** The prefixes of one query may list so many bytes of dictionary and postings, or it scans. */
  private static final int PREFIX_BYTES = 2 << 20;

  /** What the objects of a term's postings take. */
  private static final int ENTRY_BYTES = 200;

  /**
   * What a merge takes for each byte that it reads. One of postings can be a place of eight bytes,
   * in a list that grows by half, and a few of the dictionary can be an entry.
   */
  private static final int MERGING_BYTES = 24;

  /** Its position in the data file. */
  final int firstRow;

  final int rows;

  /** The rows that are not NULL. */
  final long texts;

  final long words;

  private final Extent lengths;
  private final List<byte[]> firstTerms = new ArrayList<>();
  private final List<Extent> blocks = new ArrayList<>();
  private final Source source;

  /** Gives a segment its bytes, and remembers what it has worked out from them. */
  interface Source {
    Part part(Extent extent);

    Postings merged(int firstRow, TextQuery.Term prefix, Supplier<Postings> merge);
  }

  Segment(int firstRow, Decoder directory, Source source) {
    this.firstRow = firstRow;
    this.source = source;
    rows = directory.integer();
    texts = directory.number();
    words = directory.number();
    lengths = Extent.decode(directory);
    for (var list = new Decoder(directory.bytes()); list.hasMore(); ) {
      firstTerms.add(list.bytes());
      blocks.add(Extent.decode(list));
    }
  }

  /** Fetches them side by side with other parts that a step is about to need. */
  Lengths lengths(Stream<Part> others, SearchMemory.Room room) {
    Part part = source.part(lengths);
    Part.keep(Stream.concat(Stream.of(part), others), room);
    return new Lengths(part.get(), rows);
  }

  /** The blocks of the dictionary in which a query's stems are, if anywhere. */
  Stream<Part> blocksFor(TextQuery query) {
    return query.terms().stream()
        .map(term -> blockOf(term.stem().getBytes(UTF_8)))
        .filter(block -> block >= 0)
        .distinct()
        .map(block -> source.part(blocks.get(block)));
  }

  /**
   * Looks up a query's terms, which are then found by their index. A prefix is looked up only once
   * it is needed. For one thread.
   */
  Function<Integer, Postings> postings(TextQuery query, SearchMemory.Room room) {
    long prefixes = query.terms().stream().filter(term -> term.prefix() != null).count();
    Map<String, Postings> byStem =
        find(
            query.terms().stream()
                .filter(term -> term.prefix() == null)
                .map(TextQuery.Term::stem)
                .toList(),
            room);
    List<Supplier<Postings>> found = new ArrayList<>();
    for (TextQuery.Term term : query.terms()) {
      found.add(
          Suppliers.memoize(
              () -> {
                if (!(term.prefix() instanceof String prefix)) {
                  return byStem.getOrDefault(term.stem(), Postings.NONE);
                }
                Postings merged =
                    source.merged(
                        firstRow,
                        term,
                        () -> merge(term.stem(), prefix, PREFIX_BYTES / prefixes, room));
                room.keep(merged.bytes());
                return merged;
              }));
    }
    return term -> found.get(term).get();
  }

  /** Reads a few blocks at a time, and keeps only the entries that it finds. */
  private Map<String, Postings> find(List<String> stems, SearchMemory.Room room) {
    Multimap<Integer, String> byBlock =
        Multimaps.index(stems, stem -> blockOf(stem.getBytes(UTF_8)));
    Map<String, Postings> found = new HashMap<>();
    for (List<Integer> some :
        Iterables.partition(Sets.filter(byBlock.keySet(), block -> block >= 0), Requests.AT_ONCE)) {
      List<Part> parts = some.stream().map(blocks::get).map(source::part).toList();
      // The entries are copied out of their blocks.
      room.use(2 * parts.stream().mapToLong(Part::bytesToFetch).sum());
      Part.prefetch(parts.stream());
      long inline = 0;
      for (int i = 0; i < some.size(); i++) {
        for (String stem : byBlock.get(some.get(i))) {
          Postings postings = find(stem, parts.get(i));
          found.put(stem, postings);
          inline += ENTRY_BYTES + Math.min(postings.bytes(), 2 * SegmentWriter.INLINE_BYTES);
        }
      }
      room.keep(inline);
    }
    return found;
  }

  private Postings find(String stem, Part block) {
    byte[] wanted = stem.getBytes(UTF_8);
    for (var in = new Decoder(block.get()); in.hasMore(); in.skipBytes()) {
      int order = Arrays.compareUnsigned(in.bytes(), wanted);
      if (order >= 0) {
        return order == 0 ? entry(in) : Postings.NONE;
      }
    }
    return Postings.NONE;
  }

  /** The last block that starts at or before a term, or -1. */
  private int blockOf(byte[] term) {
    int found = Collections.binarySearch(firstTerms, term, Arrays::compareUnsigned);
    return found >= 0 ? found : -found - 2;
  }

  private Postings entry(Decoder block) {
    var in = new Decoder(block.bytes());
    return new Postings(in.integer(), in.integer(), part(in), part(in));
  }

  private Part part(Decoder in) {
    if (in.integer() == APART) {
      return source.part(Extent.decode(in));
    }
    byte[] inline = in.bytes();
    return () -> inline;
  }

  /** Makes the words that a prefix stands for into one term. */
  private Postings merge(String stem, String prefix, long mostBytes, SearchMemory.Room room) {
    List<Postings> all = withPrefix(prefix.getBytes(UTF_8), mostBytes, 0, room);
    all.addAll(withPrefix((AS_WRITTEN + prefix).getBytes(UTF_8), mostBytes, all.size(), room));
    if (!stem.startsWith(prefix)) {
      all.add(find(List.of(stem), room).getOrDefault(stem, Postings.NONE));
    }
    if (all.size() == 1) {
      return all.getFirst();
    }
    long bytes = all.stream().mapToLong(Postings::bytes).sum();
    if (bytes > mostBytes) {
      throw new Unusable();
    }
    room.use((long) ENTRY_BYTES * all.size() + MERGING_BYTES * bytes);
    Part.prefetch(all.stream().flatMap(each -> Stream.of(each.rows(), each.positions())));
    var places = new LongArrayList();
    for (Postings each : all) {
      CancellationCheck.spend((long) each.bytes() * Long.BYTES);
      Postings.Cursor cursor = each.cursor();
      for (int row = cursor.advance(0); row != RowCursor.END; row = cursor.advance(row + 1)) {
        for (int position : cursor.positionsInRow()) {
          places.add((long) row << Integer.SIZE | position);
        }
      }
    }
    places.unstableSort(null);
    var merged = new PostingsWriter();
    for (int i = 0; i < places.size(); i++) {
      long place = places.getLong(i);
      // A word may have been found both by its stem and as written.
      if (i == 0 || place != places.getLong(i - 1)) {
        var _ = merged.add((int) (place >>> Integer.SIZE), (int) place);
      }
    }
    return merged.finish();
  }

  private List<Postings> withPrefix(
      byte[] prefix, long mostBytes, int foundEarlier, SearchMemory.Room room) {
    // No UTF-8 has this byte, so every word with the prefix sorts before it.
    byte[] beyond = Arrays.copyOf(prefix, prefix.length + 1);
    beyond[prefix.length] = (byte) 0xFF;
    List<Extent> listed = blocks.subList(Math.max(0, blockOf(prefix)), blockOf(beyond) + 1);
    if (listed.stream().skip(2).mapToLong(Extent::rawLength).sum() > mostBytes) {
      throw new Unusable();
    }
    room.use(
        (long) ENTRY_BYTES * foundEarlier
            + MERGING_BYTES * listed.stream().mapToLong(Extent::rawLength).sum());
    List<Part> parts = listed.stream().map(source::part).toList();
    Part.prefetch(parts.stream());
    List<Postings> found = new ArrayList<>();
    for (Part block : parts) {
      for (var in = new Decoder(block.get()); in.hasMore(); ) {
        byte[] term = in.bytes();
        if (Arrays.compareUnsigned(term, prefix) >= 0 && Arrays.compareUnsigned(term, beyond) < 0) {
          found.add(entry(in));
        } else {
          in.skipBytes();
        }
      }
    }
    return found;
  }
}
