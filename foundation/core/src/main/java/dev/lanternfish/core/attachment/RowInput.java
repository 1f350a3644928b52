package dev.lanternfish.core.attachment;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceInput;
import io.airlift.slice.Slices;
import java.util.ArrayList;
import java.util.List;

/**
 * The first argument of a call with attachments. It is one bytea, so the planner and the call
 * operator treat it as they treat a text. A row without attachments is just its text.
 *
 * @param text valid UTF-8
 */
public record RowInput(byte[] text, List<AttachmentSource> sources) {
  /** No UTF-8 has this byte, so it tells an input with attachments from a text. */
  public static final byte MARK = (byte) 0xFF;

  /** Each source is already {@linkplain AttachmentSource#encode encoded}. */
  public static Slice encode(String text, List<Slice> sources) {
    if (sources.isEmpty()) {
      return Slices.utf8Slice(text);
    }
    var out = new DynamicSliceOutput(0);
    out.writeByte(MARK);
    Sized.write(out, text);
    sources.forEach(out::writeBytes);
    return out.slice();
  }

  public static boolean hasAttachments(Slice encoded) {
    return encoded.length() > 0 && encoded.getByte(0) == MARK;
  }

  public static RowInput decode(Slice encoded) {
    if (!hasAttachments(encoded)) {
      return new RowInput(encoded.getBytes(), List.of());
    }
    SliceInput in = encoded.slice(1, encoded.length() - 1).getInput();
    byte[] text = Sized.bytes(in);
    List<AttachmentSource> sources = new ArrayList<>(1);
    while (in.isReadable()) {
      sources.add(AttachmentSource.read(in));
    }
    return new RowInput(text, sources);
  }

  /** Its files' paths in brackets, and then its text. */
  public String describe() {
    StringBuilder words = new StringBuilder();
    for (AttachmentSource source : sources) {
      if (source instanceof AttachmentSource.File file) {
        words.append('[').append(file.path()).append("] ");
      }
    }
    return words.append(new String(text, UTF_8)).toString().stripTrailing();
  }
}
