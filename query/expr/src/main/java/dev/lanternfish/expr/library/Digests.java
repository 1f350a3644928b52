package dev.lanternfish.expr.library;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.function.RowFunction;
import dev.lanternfish.expr.vector.ByteRanges;
import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceOutput;
import io.airlift.slice.Slices;
import io.airlift.slice.XxHash64;
import io.trino.spi.block.VariableWidthBlockBuilder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;

/**
 * The hashes by which the planner knows rows and texts. All but those of {@link #asStored} are
 * stored formats.
 */
final class Digests {
  private static final int HALF_DIGEST = 16;

  private Digests() {}

  static void declare(Library library) {
    library.add("text_hash(text) bigint", row -> XxHash64.hash(row.utf8(0)));
    library.addKernel("stored_digest(any?...) bytea", Digests::storedDigests).seesNulls();
    library.addKernel("stored_hash(any?...) bigint", Digests::storedHashes).seesNulls();
    library.addKernel("row_digest(any?...) bytea", onTexts(Digests::ofRow)).seesNulls();
    library
        .addKernel("text_digests(bigint, text?...) bytea", onTexts(Digests::ofTexts))
        .seesNulls();
    library.add(
        "origin_of_answer(T) bytea",
        _ -> {
          throw new IllegalStateException("only the planner knows whose an answer is");
        });
    library.add(
        "text_digest_at(bytea, bigint) bytea",
        row -> Slices.wrappedBuffer(row.bytes(0), row.integer(1) * HALF_DIGEST, HALF_DIGEST));
  }

  /** Texts are hashed as they lie, and never decoded. */
  private static Kernel onTexts(RowFunction function) {
    return batch -> Kernel.onUtf8(batch.arguments().size(), function).apply(batch);
  }

  private static boolean isNull(Row row, int index) {
    return row.batch().argument(index).nulls() instanceof boolean[] nulls && nulls[row.position()];
  }

  /** Equal only for values that are shown alike, which 1.0 and 1.00 are not. */
  private static Slice ofRow(Row row) {
    Hasher hash = Hashing.sha256().newHasher();
    for (int i = 0; i < row.count(); i++) {
      if (isNull(row, i)) {
        hash.putInt(-1);
      } else if (row.type(i).kind() == Kind.TEXT) {
        Slice text = row.utf8(i);
        hash.putInt(text.length()).putBytes(text.toByteBuffer());
      } else if (row.type(i).equals(SqlType.arrayOf(SqlType.REAL))) {
        // An embedding is far too slow to print.
        List<?> numbers = (List<?>) row.value(i);
        ByteBuffer bits = ByteBuffer.allocate(numbers.size() * Float.BYTES);
        numbers.forEach(
            number ->
                bits.putInt(
                    number instanceof Double real ? Float.floatToIntBits(real.floatValue()) : -1));
        hash.putInt(numbers.size()).putBytes(bits.array());
      } else {
        byte[] text =
            TextFormat.format(row.type(i), row.value(i), ZoneOffset.UTC)
                .getBytes(StandardCharsets.UTF_8);
        hash.putInt(text.length).putBytes(text);
      }
    }
    return Slices.wrappedBuffer(hash.hash().asBytes());
  }

  private static Vector storedDigests(Kernel.Batch batch) {
    MessageDigest hash;
    try {
      hash = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
    var digests = new VariableWidthBlockBuilder(null, batch.size(), batch.size() * HALF_DIGEST);
    asStored(
        batch,
        (bytes, _) -> {
          hash.update(bytes.byteArray(), bytes.byteArrayOffset(), bytes.length());
          digests.writeEntry(hash.digest(), 0, HALF_DIGEST);
        });
    return Vector.of(batch.type(), digests.build());
  }

  /** Of 63 bits, so that each can be negated. */
  private static Vector storedHashes(Kernel.Batch batch) {
    long[] hashes = new long[batch.size()];
    asStored(batch, (bytes, row) -> hashes[row] = XxHash64.hash(bytes) >> 1);
    return batch.result(hashes);
  }

  /** Hands over each row's values as they lie in their blocks. It takes no array. */
  private static void asStored(Kernel.Batch batch, ObjIntConsumer<Slice> take) {
    var bytes = new DynamicSliceOutput(256);
    List<IntConsumer> columns =
        batch.arguments().stream().map(each -> writer(each, bytes)).toList();
    for (int row = 0; row < batch.size(); row++) {
      bytes.reset();
      for (IntConsumer column : columns) {
        column.accept(row);
      }
      CancellationCheck.spend(bytes.size());
      take.accept(bytes.slice(), row);
    }
  }

  private static IntConsumer writer(Vector column, SliceOutput out) {
    IntConsumer value;
    if (column.type().layout() == Layout.BYTES) {
      ByteRanges texts = column.bytes();
      value =
          row -> {
            Slice text = texts.slice(row);
            out.appendInt(text.length()).writeBytes(text);
          };
    } else {
      long[] numbers = column.longs();
      value = row -> out.writeLong(numbers[row]);
    }
    boolean[] nulls = column.nulls();
    return row -> {
      boolean isNull = nulls != null && nulls[row];
      out.writeBoolean(isNull);
      if (!isNull) {
        value.accept(row);
      }
    };
  }

  /** Half a SHA-256 for each text. The salt keeps a reader of them from confirming a guess. */
  private static Slice ofTexts(Row row) {
    byte[] digests = new byte[(row.count() - 1) * HALF_DIGEST];
    for (int i = 1; i < row.count(); i++) {
      if (!isNull(row, i)) {
        Hashing.sha256()
            .newHasher()
            .putLong(row.whole(0))
            .putBytes(row.utf8(i).toByteBuffer())
            .hash()
            .writeBytesTo(digests, (i - 1) * HALF_DIGEST, HALF_DIGEST);
      }
    }
    return Slices.wrappedBuffer(digests);
  }
}
