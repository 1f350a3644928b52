package dev.lanternfish.calls.input;

import com.google.common.hash.HashCode;
import dev.lanternfish.core.attachment.AttachmentSource;
import dev.lanternfish.core.attachment.MediaType;
import dev.lanternfish.core.attachment.RowInput;
import dev.lanternfish.core.attachment.Sized;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.gateway.provider.Result;
import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceInput;
import io.airlift.slice.Slices;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An input whose attachments have been read once. Encoded, it travels to its owner and waits there
 * in place of a text.
 */
public sealed interface Input {
  /**
   * One attachment.
   *
   * @param digest the SHA-256 of its bytes
   */
  record Part(
      AttachmentSource source, MediaType type, int bytes, HashCode digest, MediaTokens tokens) {}

  /** All that must be known to size its request. */
  record Size(int textBytes, int attachedBytes, MediaTokens tokens, MediaType firstType) {
    private static final int BYTES_PER_TOKEN = 4;

    /** The length of a text with as many tokens. */
    public long asTextBytes() {
      return textBytes + BYTES_PER_TOKEN * tokens.usual();
    }
  }

  record Usable(byte[] text, List<Part> parts) implements Input {
    public boolean hasRecording() {
      return parts.stream().anyMatch(part -> part.type().isAudio());
    }

    public Size size() {
      return new Size(
          text.length,
          parts.stream().mapToInt(Part::bytes).sum(),
          parts.stream().map(Part::tokens).reduce(MediaTokens::plus).orElseThrow(),
          parts.getFirst().type());
    }

    /**
     * What its answer is stored under: the text and the attachments' bytes, but not their paths.
     * This is a stored format.
     */
    public byte[] identity() {
      var out = new DynamicSliceOutput(0);
      Sized.write(out, text);
      parts.forEach(part -> out.writeBytes(part.digest().asBytes()));
      return out.slice().getBytes();
    }
  }

  /** It fails at its owner, which counts it among the call site's failures. */
  record Unusable(Result.Failure failure) implements Input {}

  default Slice encode() {
    var out = new DynamicSliceOutput(0);
    out.writeByte(RowInput.MARK);
    out.writeBoolean(this instanceof Usable);
    switch (this) {
      case Unusable(Result.Failure failure) -> {
        Sized.write(out, failure.reason().name());
        Sized.write(out, failure.message());
      }
      case Usable(byte[] text, List<Part> parts) -> {
        Sized.write(out, text);
        for (Part part : parts) {
          part.source().write(out);
          Sized.write(out, part.type().name());
          out.writeInt(part.bytes());
          Sized.write(out, part.digest().asBytes());
          out.writeLong(part.tokens().usual());
          out.writeLong(part.tokens().most());
        }
      }
    }
    return out.slice();
  }

  /** Null for a plain text. */
  static @Nullable Input decode(byte[] encoded) {
    if (!RowInput.hasAttachments(Slices.wrappedBuffer(encoded))) {
      return null;
    }
    SliceInput in = Slices.wrappedBuffer(encoded, 1, encoded.length - 1).getInput();
    if (!in.readBoolean()) {
      return new Unusable(
          new Result.Failure(Answer.Reason.valueOf(Sized.text(in)), Sized.text(in)));
    }
    byte[] text = Sized.bytes(in);
    List<Part> parts = new ArrayList<>(1);
    while (in.isReadable()) {
      parts.add(
          new Part(
              AttachmentSource.read(in),
              MediaType.valueOf(Sized.text(in)),
              in.readInt(),
              HashCode.fromBytes(Sized.bytes(in)),
              new MediaTokens(in.readLong(), in.readLong())));
    }
    return new Usable(text, parts);
  }
}
