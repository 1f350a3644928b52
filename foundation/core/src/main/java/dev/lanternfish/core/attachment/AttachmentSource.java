package dev.lanternfish.core.attachment;

import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceInput;
import io.airlift.slice.SliceOutput;
import java.util.List;

/** Where an attachment's bytes are. */
public sealed interface AttachmentSource {
  /** A bytea value. */
  record Inline(byte[] content) implements AttachmentSource {}

  /**
   * A call of {@code read_file} that has not read anything yet.
   *
   * @param location the name that CREATE LOCATION gave the URL
   * @param path as the row gives it, unchecked
   */
  record File(String location, String url, String path) implements AttachmentSource {}

  default void write(SliceOutput out) {
    out.writeBoolean(this instanceof File);
    switch (this) {
      case Inline(byte[] content) -> Sized.write(out, content);
      case File(String location, String url, String path) ->
          List.of(location, url, path).forEach(text -> Sized.write(out, text));
    }
  }

  static AttachmentSource read(SliceInput in) {
    return in.readBoolean()
        ? new File(Sized.text(in), Sized.text(in), Sized.text(in))
        : new Inline(Sized.bytes(in));
  }

  default Slice encode() {
    var out = new DynamicSliceOutput(0);
    write(out);
    return out.slice();
  }
}
