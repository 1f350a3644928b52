package dev.lanternfish.calls.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.StoreException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** One request in a {@link BatchFile}, with all that it takes to read its reply. */
record BatchLine(Question question, List<CallKey> keys, List<String> texts, int cap, String body) {
  List<byte[]> textBytes() {
    return texts.stream().map(text -> text.getBytes(UTF_8)).toList();
  }

  byte[] bodyBytes() {
    return body.getBytes(UTF_8);
  }

  /** A file is a series of compressed, sealed blocks of lines, each after its length. */
  static void write(List<BatchLine> block, ObjectStore.Upload out) {
    var packed = new ByteArrayOutputStream();
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        var packing = new DeflaterOutputStream(packed, deflater)) {
      packing.write(Sealed.write(block));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    byte[] sealed = packed.toByteArray();
    out.write(Ints.toByteArray(sealed.length), 0, Integer.BYTES);
    out.write(sealed, 0, sealed.length);
  }

  /** Gives each line with its number. Blocks. */
  static void read(ObjectStore store, BatchFile file, ObjIntConsumer<BatchLine> action) {
    String uri = store.uri(file.key());
    long size = store.require(file.key(), () -> store.stat(file.key())).size();
    try (ObjectStore.Reader in = store.open(file.key())) {
      long position = 0;
      for (int number = 0; number < file.requests(); ) {
        long left = size - position - Integer.BYTES;
        int length = left < 0 ? -1 : Ints.fromByteArray(read(in, position, Integer.BYTES));
        if (length < 0 || length > left) {
          throw StoreException.damaged(uri, null);
        }
        byte[] sealed = inflate(read(in, position + Integer.BYTES, length), uri);
        for (BatchLine line : Sealed.read(sealed, BatchLine[].class, uri)) {
          action.accept(line, number++);
        }
        position += Integer.BYTES + length;
      }
    }
  }

  private static byte[] inflate(byte[] packed, String uri) {
    try (var in = new InflaterInputStream(new ByteArrayInputStream(packed))) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw StoreException.damaged(uri, e);
    }
  }

  private static byte[] read(ObjectStore.Reader in, long position, int length) {
    byte[] bytes = new byte[length];
    in.readFully(position, bytes, 0, length);
    return bytes;
  }
}
