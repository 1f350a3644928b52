package dev.lanternfish.bench.sql;

import com.google.common.collect.Lists;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.search.Language;
import dev.lanternfish.expr.search.TextQuery;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.postings.FileSearch;
import dev.lanternfish.tables.postings.PostingsFiles;
import dev.lanternfish.tables.postings.Ranking;
import dev.lanternfish.tables.spi.PageSource;
import io.trino.spi.Page;
import io.trino.spi.connector.SourcePage;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.apache.lucene.analysis.*;
import org.apache.lucene.analysis.custom.CustomAnalyzer;
import org.apache.lucene.document.*;
import org.apache.lucene.index.*;
import org.apache.lucene.search.*;
import org.apache.lucene.store.*;
import org.roaringbitmap.RoaringBitmap;

/**
 * A prototype: one data file's index as a Lucene segment, beside our postings. It takes a folder, a
 * file of sentences and a number of rows, and prints sizes, requests and CPU time.
 */
public final class LuceneSegmentsBench {
  private static final String ROOT = "tables/ab/derived/1-" + new UUID(1, 2);
  private static final int BLOCK = 32 << 10;
  private static long requests;
  private static long bytes;

  public static void main(String[] arguments) throws Exception {
    Path dir = Path.of(arguments[0]);
    var chain = new ChainedTexts(Files.readAllLines(Path.of(arguments[1])));
    int rows = Integer.parseInt(arguments[2]);
    List<String> texts = LongStream.range(0, rows).mapToObj(chain::ticket).toList();
    long raw = texts.stream().mapToLong(String::length).sum();
    ObjectStore store = new DirectoryStore(dir.resolve("ours"));
    for (int round = 0; round < 3; round++) {
      System.out.printf(
          "build, ms of CPU: ours %.0f, Lucene %.0f%n",
          cpu(1, () -> buildOurs(store, texts)), cpu(1, () -> buildLucene(dir, texts)));
    }
    Directory files = new MMapDirectory(dir.resolve("lucene"));
    long size = 0;
    for (String name : files.listAll()) {
      size += files.fileLength(name);
    }
    System.out.printf(
        "%d MB of text: ours %.1f%%, Lucene %.1f%%%n",
        raw / 1_000_000, 100.0 * store.list(ROOT).getFirst().size() / raw, 100.0 * size / raw);

    var any = new BooleanQuery.Builder();
    for (String word : List.of("refund", "for", "a", "late", "transfer")) {
      any.add(new TermQuery(new Term("t", word)), BooleanClause.Occur.SHOULD);
    }
    String rare = ChainedTexts.name(7000);
    TextQuery word = TextQuery.parse(rare, "english");
    TextQuery phrase = TextQuery.parse("\"lost my card\"", "english");
    TextQuery ranked = TextQuery.parse("refund for a late transfer", "english");
    RoaringBitmap all = RoaringBitmap.bitmapOfRange(0, rows);
    compare(
        "a rare word",
        store,
        files,
        s -> s.matches(word, 0, rows).getCardinality(),
        new TermQuery(new Term("t", rare)));
    compare(
        "a phrase",
        store,
        files,
        s -> s.matches(phrase, 0, rows).getCardinality(),
        new PhraseQuery("t", "lost", "my", "card"));
    compare(
        "the best 20",
        store,
        files,
        s ->
            s.rank(ranked, s.count(ranked, new RoaringBitmap()).formula(), all, new Ranking(20, 0))
                .rows()
                .getCardinality(),
        any.build());
  }

  private static void compare(
      String name,
      ObjectStore store,
      Directory files,
      Function<FileSearch, Integer> ours,
      Query theirs)
      throws Exception {
    requests = bytes = 0;
    var postings = new PostingsFiles(counting(store));
    Callable<Integer> ask = () -> postings.ask(ROOT, "data", ours).orElseThrow();
    report(name + ", ours", ask);
    requests = bytes = 0;
    var searcher = new IndexSearcher(DirectoryReader.open(inBlocks(files)));
    searcher.setQueryCache(null);
    report(
        name + ", Lucene",
        () ->
            theirs instanceof BooleanQuery
                ? searcher.search(theirs, 20).scoreDocs.length
                : searcher.search(new ConstantScoreQuery(theirs), 10_000).scoreDocs.length);
  }

  private static void report(String name, Callable<Integer> search) throws Exception {
    int found = search.call();
    System.out.printf(
        "%s: %d rows, cold %d requests and %d kB", name, found, requests, bytes / 1000);
    var _ = cpu(1000, search);
    System.out.printf(", warm %.3f ms%n", cpu(300, search));
  }

  private static double cpu(int times, Callable<?> work) throws Exception {
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int i = 0; i < times; i++) {
      work.call();
    }
    return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / 1e6 / times;
  }

  private static boolean buildOurs(ObjectStore store, List<String> texts) {
    Iterator<List<String>> pages = Lists.partition(texts, 4000).iterator();
    new PostingsFiles(store)
        .write(
            ROOT,
            "data",
            Language.ENGLISH,
            new PageSource() {
              @Override
              public SourcePage next() {
                return pages.hasNext()
                    ? SourcePage.create(new Page(Values.block(SqlType.TEXT, pages.next())))
                    : null;
              }

              @Override
              public void close() {}
            });
    return true;
  }

  private static boolean buildLucene(Path dir, List<String> texts) throws IOException {
    Analyzer analyzer =
        CustomAnalyzer.builder()
            .withTokenizer("standard")
            .addTokenFilter("lowercase")
            .addTokenFilter("snowballPorter", "language", "English")
            .build();
    var config =
        new IndexWriterConfig(analyzer)
            .setOpenMode(IndexWriterConfig.OpenMode.CREATE)
            .setRAMBufferSizeMB(256)
            .setUseCompoundFile(true);
    try (var writer = new IndexWriter(new MMapDirectory(dir.resolve("lucene")), config)) {
      for (String text : texts) {
        writer.addDocument(List.of(new TextField("t", text, Field.Store.NO)));
      }
    }
    return true;
  }

  private static ObjectStore counting(ObjectStore store) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, given) -> {
              requests++;
              Object result = method.invoke(store, given);
              return !(result instanceof ObjectStore.Reader reader)
                  ? result
                  : new ObjectStore.Reader() {
                    @Override
                    public void readFully(long at, byte[] into, int offset, int length) {
                      bytes += length;
                      reader.readFully(at, into, offset, length);
                    }

                    @Override
                    public void close() {
                      reader.close();
                    }
                  };
            });
  }

  /** Fetches the compound file in cached blocks. The small files beside it count as one request. */
  private static Directory inBlocks(Directory files) {
    requests++;
    Set<Long> fetched = new HashSet<>();
    return new FilterDirectory(files) {
      @Override
      public IndexInput openInput(String name, IOContext context) throws IOException {
        IndexInput file = super.openInput(name, context);
        return !name.endsWith(".cfs")
            ? file
            : new BufferedIndexInput(name, 1024) {
              @Override
              protected void readInternal(ByteBuffer into) throws IOException {
                long at = getFilePointer();
                for (long block = at / BLOCK;
                    block <= (at + into.remaining() - 1) / BLOCK;
                    block++) {
                  if (fetched.add(block)) {
                    requests++;
                    bytes += BLOCK;
                  }
                }
                file.seek(at);
                file.readBytes(
                    into.array(), into.arrayOffset() + into.position(), into.remaining());
                into.position(into.limit());
              }

              @Override
              protected void seekInternal(long position) {}

              @Override
              public long length() {
                return file.length();
              }

              @Override
              public void close() {}
            };
      }
    };
  }
}
