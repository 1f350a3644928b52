package dev.lanternfish.tables.postings;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.expr.search.Language;
import dev.lanternfish.expr.search.Words;
import dev.lanternfish.tables.derived.DerivedFiles;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Indexes a run of rows in memory, and then writes it as {@link Segment} reads it. */
final class SegmentWriter {
  /** What a map's entry, a word and an empty list of postings take. */
  private static final int WORD_BYTES = 300;

  /** One text may add this much, which is about 200,000 distinct words. */
  private static final long MOST_TEXT_BYTES = 64 << 20;

  private static final int BLOCK_BYTES = 32 << 10;

  /** Shorter postings lie in the dictionary, so that a rare word costs one request. */
  private static final int INLINE_BYTES = 8 << 10;

  private final Words words = new Words();
  private final UnaryOperator<String> stemmer;
  private final Map<String, PostingsWriter> byStem = new HashMap<>();

  /** Each form of a word is stemmed once. */
  private final Map<String, PostingsWriter> byWord = new HashMap<>();

  private final IntArrayList lengths = new IntArrayList();
  private long retainedBytes;

  SegmentWriter(Language language) {
    stemmer = language.newStemmer();
  }

  /** Throws {@link Unusable} for a text that is too large to index. */
  void add(@Nullable String text) {
    long mostBytes = retainedBytes + MOST_TEXT_BYTES;
    retainedBytes += 2 * Integer.BYTES;
    if (text == null) {
      lengths.add(Lengths.NULL);
      return;
    }
    for (words.start(text); words.next(); ) {
      String word = words.word();
      PostingsWriter postings = byWord.get(word);
      if (postings == null) {
        postings = byStem.computeIfAbsent(stemmer.apply(word), _ -> new PostingsWriter());
        byWord.put(word, postings);
        retainedBytes += WORD_BYTES + 6L * word.length();
      }
      int grown = postings.add(lengths.size(), words.count());
      retainedBytes += grown;
      if (retainedBytes > mostBytes) {
        throw new Unusable();
      }
    }
    lengths.add(words.count());
  }

  long retainedBytes() {
    return retainedBytes;
  }

  /** Writes its extents to the file, and what finds them to the file's directory. */
  void finish(DerivedFiles.Output file, Encoder directory) {
    directory.number(lengths.size());
    directory.number(lengths.intStream().filter(length -> length != Lengths.NULL).count());
    directory.number(lengths.intStream().mapToLong(length -> Math.max(0, length)).sum());
    Extent.write(file, Lengths.encode(lengths)).encode(directory);

    byWord.clear();
    List<Map.Entry<byte[], PostingsWriter>> terms = new ArrayList<>();
    byStem.forEach((stem, postings) -> terms.add(Map.entry(stem.getBytes(UTF_8), postings)));
    byStem.clear();
    terms.sort(Map.Entry.comparingByKey(Arrays::compareUnsigned));
    var blocks = new Encoder();
    for (int next = 0; next < terms.size(); ) {
      blocks.bytes(terms.get(next).getKey());
      var block = new Encoder();
      for (; next < terms.size() && block.size() < BLOCK_BYTES; next++) {
        block.bytes(terms.get(next).getKey());
        block.bytes(entry(terms.get(next).getValue().finish(), file));
      }
      Extent.write(file, block.toBytes()).encode(blocks);
    }
    directory.bytes(blocks.toBytes());
  }

  private static byte[] entry(Postings postings, DerivedFiles.Output file) {
    var entry = new Encoder();
    entry.number(postings.count());
    entry.number(postings.bytes());
    for (byte[] part : List.of(postings.rows().get(), postings.positions().get())) {
      entry.number(part.length < INLINE_BYTES ? Segment.INLINE : Segment.APART);
      if (part.length < INLINE_BYTES) {
        entry.bytes(part);
      } else {
        Extent.write(file, part).encode(entry);
      }
    }
    return entry.toBytes();
  }
}
