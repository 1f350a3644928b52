package dev.lanternfish.store;

import com.google.common.collect.Iterators;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lanternfish.core.ScratchFile;
import io.airlift.slice.Slices;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.utils.BinaryUtils;

/**
 * The bytes of one part of an upload, which can be sent repeatedly. Its last block is on the heap,
 * and the blocks before that are in a scratch file.
 */
final class PartBuffer implements AutoCloseable {
  static final int BLOCK_BYTES = 5 << 20;

  private byte[] block = new byte[0];
  private int filled;
  private volatile @Nullable ScratchFile spilled;
  private int spilledBlocks;

  void write(byte[] bytes, int offset, int length) {
    for (int done = 0; done < length; ) {
      if (filled == BLOCK_BYTES) {
        spill();
      }
      int count = Math.min(length - done, BLOCK_BYTES - filled);
      if (filled + count > block.length) {
        block = Arrays.copyOf(block, Math.min(BLOCK_BYTES, 2 * (filled + count)));
      }
      System.arraycopy(bytes, offset + done, block, filled, count);
      filled += count;
      done += count;
    }
  }

  private void spill() {
    ScratchFile file = spilled instanceof ScratchFile open ? open : ScratchFile.temporary();
    spilled = file;
    file.append(Slices.wrappedBuffer(block));
    spilledBlocks++;
    filled = 0;
  }

  long size() {
    return (long) spilledBlocks * BLOCK_BYTES + filled;
  }

  long retainedBytes() {
    return block.length;
  }

  /** The value of the header Content-MD5. */
  @SuppressWarnings("deprecation")
  String md5() {
    Hasher hasher = Hashing.md5().newHasher();
    spilledBlocks().forEach(hasher::putBytes);
    return BinaryUtils.toBase64(hasher.putBytes(block, 0, filled).hash().asBytes());
  }

  RequestBody body() {
    return RequestBody.fromContentProvider(this::open, size(), "application/octet-stream");
  }

  private InputStream open() {
    return new SequenceInputStream(
        Iterators.asEnumeration(
            Iterators.concat(
                spilledBlocks().map(ByteArrayInputStream::new).iterator(),
                Iterators.singletonIterator(new ByteArrayInputStream(block, 0, filled)))));
  }

  private Stream<byte[]> spilledBlocks() {
    return spilled instanceof ScratchFile file
        ? LongStream.iterate(0, at -> at < file.length(), at -> ScratchFile.next(at, BLOCK_BYTES))
            .mapToObj(at -> file.read(at, BLOCK_BYTES))
        : Stream.empty();
  }

  /** Empties it for the next part. */
  void clear() {
    close();
    spilled = null;
    spilledBlocks = 0;
    filled = 0;
  }

  /** Frees the disk. A request that still reads a spilled block then fails. */
  @Override
  public void close() {
    if (spilled instanceof ScratchFile file) {
      file.close();
    }
  }
}
