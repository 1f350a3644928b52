package dev.lanternfish.core.attachment;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.airlift.slice.SliceInput;
import io.airlift.slice.SliceOutput;

/** Bytes that follow their length. */
public final class Sized {
  private Sized() {}

  public static void write(SliceOutput out, byte[] bytes) {
    out.writeInt(bytes.length);
    out.writeBytes(bytes);
  }

  public static void write(SliceOutput out, String text) {
    write(out, text.getBytes(UTF_8));
  }

  public static byte[] bytes(SliceInput in) {
    return in.readSlice(in.readInt()).getBytes();
  }

  public static String text(SliceInput in) {
    return new String(bytes(in), UTF_8);
  }
}
