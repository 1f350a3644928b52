package dev.lanternfish.proxy;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Some texts, known by their XxHash64. It is a Bloom filter, so it also holds one in a thousand of
 * all others. That breaks no promise, since a proxy is tested as it really answers.
 */
public final class TextSet {
  /** So many take 3.6 MB, which a refresh stores and every worker may hold. */
  public static final long MOST_TEXTS = 2_000_000;

  private static final double FALSE_MEMBERS = 0.001;

  private final BloomFilter<Long> hashes;

  public TextSet(long texts) {
    this(BloomFilter.create(Funnels.longFunnel(), texts, FALSE_MEMBERS));
  }

  private TextSet(BloomFilter<Long> hashes) {
    this.hashes = hashes;
  }

  public void add(long hash) {
    hashes.put(hash);
  }

  public boolean contains(long hash) {
    return hashes.mightContain(hash);
  }

  public byte[] encode() {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try {
      hashes.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  public static TextSet decode(byte[] encoded) {
    try {
      return new TextSet(
          BloomFilter.readFrom(new ByteArrayInputStream(encoded), Funnels.longFunnel()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
