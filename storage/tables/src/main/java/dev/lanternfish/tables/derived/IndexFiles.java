package dev.lanternfish.tables.derived;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.nearest.Codebook;
import dev.lanternfish.expr.nearest.Codes;
import dev.lanternfish.expr.nearest.UnitVectors;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.io.CountedCaches;
import dev.lanternfish.tables.io.Flights;
import io.trino.spi.Page;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * The {@link DerivedFiles} of vector indexes: a codebook as the root, and each data file's codes as
 * its companion. Those in use stay in memory. Thread-safe.
 */
public final class IndexFiles {
  /** A smaller file has no codes, since reading them would cost as much as reading it. */
  public static final int FEWEST_ROWS = 100;

  private static final Duration KEPT_UNUSED = Duration.ofMinutes(10);

  /**
   * What a codebook was learned from.
   *
   * @param rows the table's at the time
   * @param files the keys of the data files that gave the sample
   */
  public record Provenance(long rows, Set<String> files) {}

  private final ObjectStore store;
  private final Flights<String, Optional<ByteBuffer>> flights = new Flights<>();
  private final Cache<String, Codebook> codebooks =
      Caffeine.newBuilder()
          .maximumWeight(Runtime.getRuntime().maxMemory() / 32)
          .expireAfterAccess(KEPT_UNUSED)
          .<String, Codebook>weigher((_, read) -> read.lists() * read.dimensions() * Float.BYTES)
          .build();
  private final Cache<String, Codes> codes =
      CountedCaches.named("vector_codes")
          .maximumWeight(Runtime.getRuntime().maxMemory() / 10)
          .expireAfterAccess(KEPT_UNUSED)
          .<String, Codes>weigher((_, read) -> read.bytes())
          .build();

  public IndexFiles(ObjectStore store) {
    this.store = store;
  }

  public Optional<Codebook> codebook(String root) {
    return DerivedFiles.sourceOf(root).isPresent()
        ? Optional.empty()
        : cached(
            codebooks, root, file -> Codebook.read(file.position(Integer.BYTES + file.getInt(0))));
  }

  public Optional<Provenance> provenance(String root) {
    return DerivedFiles.read(store, root)
        .map(
            file -> {
              byte[] json = new byte[file.getInt()];
              file.get(json);
              return Json.read(json, Provenance.class);
            });
  }

  public Optional<Codes> codes(String root, Codebook codebook, String dataFile) {
    return cached(
        codes, DerivedFiles.companion(root, dataFile), file -> Codes.read(codebook, file));
  }

  private <T> Optional<T> cached(
      Cache<String, T> cache, String key, Function<ByteBuffer, T> parse) {
    return Optional.ofNullable(cache.getIfPresent(key))
        .or(
            () -> {
              Optional<T> read =
                  flights
                      .share(key, () -> DerivedFiles.read(store, key))
                      .map(ByteBuffer::duplicate)
                      .map(parse);
              read.ifPresent(value -> cache.put(key, value));
              return read;
            });
  }

  public void write(String root, Codebook codebook, Provenance provenance) {
    byte[] json = Json.write(provenance);
    DerivedFiles.write(
        store, root, Bytes.concat(Ints.toByteArray(json.length), json, codebook.toBytes()));
  }

  /** Empty if the codebook is lost. */
  public Optional<Writer> writer(String root, SqlType type, int channel) {
    return codebook(root).map(codebook -> new Writer(root, codebook, type, channel));
  }

  /** Makes the codes of one data file, from all its rows in order. */
  public final class Writer {
    private final String root;
    private final Codebook codebook;
    private final SqlType type;
    private final int channel;
    private final List<Codes.Part> parts = new ArrayList<>();
    private long rows;
    private long bytes;

    private Writer(String root, Codebook codebook, SqlType type, int channel) {
      this.root = root;
      this.codebook = codebook;
      this.type = type;
      this.channel = channel;
    }

    public void append(Page page) {
      var vectors = new UnitVectors(type, page.getBlock(channel), codebook.dimensions());
      parts.add(new Codes.Part(codebook, vectors, 0, page.getPositionCount()));
      rows += page.getPositionCount();
      bytes += parts.getLast().bytes();
    }

    public long retainedBytes() {
      return bytes;
    }

    public void finish(String dataFile) {
      if (rows >= FEWEST_ROWS) {
        DerivedFiles.write(
            store, DerivedFiles.companion(root, dataFile), Codes.of(codebook, parts).toBytes());
      }
    }
  }
}
