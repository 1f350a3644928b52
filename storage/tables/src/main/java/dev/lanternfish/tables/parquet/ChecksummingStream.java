package dev.lanternfish.tables.parquet;

import static dev.lanternfish.tables.parquet.Checksums.BLOCK_BYTES;
import static dev.lanternfish.tables.parquet.Checksums.END_BYTES;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.lanternfish.store.ObjectStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Passes a Parquet file on, and puts its {@link Checksums} in place of its last bytes. */
final class ChecksummingStream extends OutputStream {
  private final ObjectStore.Upload out;
  private final IntArrayList blocks = new IntArrayList();
  private final CRC32C block = new CRC32C();

  /** The newest bytes, which may prove to be the last. */
  private final ByteBuffer held = ByteBuffer.allocate(2 * END_BYTES).order(LITTLE_ENDIAN);

  private long written;

  ChecksummingStream(ObjectStore.Upload out) {
    this.out = out;
  }

  @Override
  public void write(int oneByte) {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    int passed = Math.max(0, length - END_BYTES);
    int earlier = held.position();
    held.put(bytes, offset + passed, length - passed);
    int released = Math.clamp(held.position() - END_BYTES, 0, earlier);
    pass(held.array(), 0, released);
    held.flip().position(released).compact();
    pass(bytes, offset, passed);
  }

  long writtenBytes() {
    return written;
  }

  /** Makes the file durable and visible. Closing does not, and discards nothing either. */
  Checksums finish() {
    if (written % BLOCK_BYTES != 0) {
      blocks.add((int) block.getValue());
    }
    Checksums checksums = new Checksums(written, blocks.toIntArray());
    byte[] ending = checksums.ending(held.getInt(1));
    out.write(ending, 0, ending.length);
    written += ending.length;
    out.finish();
    return checksums;
  }

  private void pass(byte[] bytes, int offset, int length) {
    out.write(bytes, offset, length);
    for (int done = 0; done < length; ) {
      int count = Math.min(length - done, BLOCK_BYTES - (int) (written % BLOCK_BYTES));
      block.update(bytes, offset + done, count);
      done += count;
      written += count;
      if (written % BLOCK_BYTES == 0) {
        blocks.add((int) block.getValue());
        block.reset();
      }
    }
  }
}
