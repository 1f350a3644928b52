package dev.lanternfish.calls.batch;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.hash.Hashing;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.store.InsistentReader;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.StoreException;
import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.airlift.compress.v3.zstd.ZstdDecompressor;
import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceInput;
import io.airlift.slice.SliceOutput;
import io.airlift.slice.Slices;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The format of a {@link BatchFile}: blocks of lines, each compressed with Zstandard. A block
 * begins with a CRC-32C of its other bytes, its compressed length and its plain length. Methods
 * block.
 */
final class BatchLines {
  private static final int HEADER_BYTES = 3 * Integer.BYTES;

  /** What neighbouring lines mostly share. A block repeats it only where it changes. */
  private record Form(
      Question question,
      String operation,
      String remoteName,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int packCheck,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> names,
      @JsonInclude(JsonInclude.Include.NON_NULL) BatchLine.@Nullable Context context) {}

  private BatchLines() {}

  static void write(List<BatchLine> block, ObjectStore.Upload out) {
    Slice plain = encode(block);
    ZstdCompressor zstd = ZstdCompressor.create();
    int room = zstd.maxCompressedLength(plain.length());
    byte[] bytes = new byte[HEADER_BYTES + room];
    int length =
        zstd.compress(
            plain.byteArray(), plain.byteArrayOffset(), plain.length(), bytes, HEADER_BYTES, room);
    ByteBuffer header = ByteBuffer.wrap(bytes).putInt(0).putInt(length).putInt(plain.length());
    header.putInt(0, checksum(bytes, HEADER_BYTES + length));
    out.write(bytes, 0, HEADER_BYTES + length);
  }

  /** Gives each line with its number. */
  static void read(ObjectStore store, BatchFile file, ObjIntConsumer<BatchLine> action) {
    long size = store.require(file.key(), () -> store.stat(file.key())).size();
    try (ObjectStore.Reader in = new InsistentReader(store, file.key())) {
      long position = 0;
      for (int number = 0; number < file.requests(); ) {
        long left = size - position - HEADER_BYTES;
        int length = left < 0 ? -1 : read(in, position, HEADER_BYTES).getInt(Integer.BYTES);
        if (length < 0 || length > left) {
          throw StoreException.damaged(store.uri(file.key()), null);
        }
        ByteBuffer block = read(in, position, HEADER_BYTES + length);
        if (block.getInt(0) != checksum(block.array(), block.capacity())) {
          throw StoreException.damaged(store.uri(file.key()), null);
        }
        byte[] plain = new byte[block.getInt(2 * Integer.BYTES)];
        ZstdDecompressor.create()
            .decompress(block.array(), HEADER_BYTES, length, plain, 0, plain.length);
        for (BatchLine line :
            decode(Slices.wrappedBuffer(plain).getInput(), store.uri(file.key()))) {
          action.accept(line, number++);
        }
        position += block.capacity();
      }
    }
  }

  /** Whether a read failed since the file is damaged or missing. */
  static boolean isLost(SqlException failure) {
    return failure.state() == SqlState.DATA_CORRUPTED || failure.state() == SqlState.UNDEFINED_FILE;
  }

  private static Slice encode(List<BatchLine> block) {
    SliceOutput out =
        new DynamicSliceOutput(2 * block.stream().mapToInt(line -> line.body().length()).sum());
    Form last = null;
    for (BatchLine line : block) {
      var form =
          new Form(
              line.question(),
              line.operation(),
              line.remoteName(),
              line.packCheck(),
              line.names(),
              line.context());
      writeField(
          out, form.equals(last) ? Slices.EMPTY_SLICE : Slices.wrappedBuffer(Sealed.write(form)));
      last = form;
      ByteBuffer keys = ByteBuffer.allocate(line.keys().size() * CallKey.BYTES);
      line.keys().forEach(key -> key.write(keys));
      writeField(out, Slices.wrappedBuffer(keys.array()));
      line.texts().forEach(text -> writeField(out, Slices.wrappedBuffer(text)));
      out.writeInt(line.cap());
      writeField(out, line.body());
    }
    return out.slice();
  }

  private static List<BatchLine> decode(SliceInput in, String uri) {
    List<BatchLine> lines = new ArrayList<>();
    Form form = null;
    while (in.isReadable()) {
      Slice changed = readField(in);
      form =
          changed.length() == 0
              ? requireNonNull(form)
              : Sealed.read(changed.getBytes(), Form.class, uri);
      List<CallKey> keys = new ArrayList<>();
      List<byte[]> texts = new ArrayList<>();
      for (var bytes = ByteBuffer.wrap(readField(in).getBytes()); bytes.hasRemaining(); ) {
        keys.add(CallKey.read(bytes));
        texts.add(readField(in).getBytes());
      }
      lines.add(
          new BatchLine(
              form.question(),
              keys,
              texts,
              in.readInt(),
              form.operation(),
              form.remoteName(),
              readField(in),
              form.packCheck(),
              form.names(),
              form.context()));
    }
    return lines;
  }

  private static void writeField(SliceOutput out, Slice field) {
    out.appendInt(field.length()).writeBytes(field);
  }

  private static Slice readField(SliceInput in) {
    return in.readSlice(in.readInt());
  }

  private static int checksum(byte[] block, int end) {
    return Hashing.crc32c().hashBytes(block, Integer.BYTES, end - Integer.BYTES).asInt();
  }

  private static ByteBuffer read(ObjectStore.Reader in, long position, int length) {
    byte[] bytes = new byte[length];
    in.readFully(position, bytes, 0, length);
    return ByteBuffer.wrap(bytes);
  }
}
