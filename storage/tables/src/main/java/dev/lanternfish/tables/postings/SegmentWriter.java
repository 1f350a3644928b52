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
  static final int INLINE_BYTES = 8 << 10;

  /** The postings that a word adds to. */
  private record Form(PostingsWriter ofStem, @Nullable PostingsWriter asWritten) {}

  private final Words words = new Words();
  private final UnaryOperator<String> stemmer;
  private final Map<String, PostingsWriter> byTerm = new HashMap<>();

  /** Each form of a word is stemmed once. */
  private final Map<String, Form> byWord = new HashMap<>();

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
      Form form = byWord.get(word);
      if (form == null) {
        form = newForm(word);
        byWord.put(word, form);
      }
      retainedBytes += form.ofStem.add(lengths.size(), words.count());
      if (form.asWritten != null) {
        retainedBytes += form.asWritten.add(lengths.size(), words.count());
      }
      if (retainedBytes > mostBytes) {
        throw new Unusable();
      }
    }
    lengths.add(words.count());
  }

  private Form newForm(String word) {
    String stem = stemmer.apply(word);
    boolean asWritten = hasPrefixBeyond(word, stem);
    retainedBytes += (asWritten ? 2 : 1) * (WORD_BYTES + 6L * word.length());
    return new Form(postings(stem), asWritten ? postings(Segment.AS_WRITTEN + word) : null);
  }

  private PostingsWriter postings(String term) {
    return byTerm.computeIfAbsent(term, _ -> new PostingsWriter());
  }

  /** Whether a prefix of the word would not find its stem, as "runni" would not find "run". */
  private boolean hasPrefixBeyond(String word, String stem) {
    for (int length = word.length() - 1; length > 0; length--) {
      String prefix = word.substring(0, length);
      if (stem.startsWith(prefix)) {
        return false;
      }
      if (!stemmer.apply(prefix).equals(stem)) {
        return true;
      }
    }
    return false;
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
    byTerm.forEach((term, postings) -> terms.add(Map.entry(term.getBytes(UTF_8), postings)));
    byTerm.clear();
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
