package dev.lanternfish.calls.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.gateway.provider.Result;
import io.netty.buffer.ByteBuf;

/** The encoding of the fields whose lengths vary. */
final class FrameFields {
  private FrameFields() {}

  static void result(ByteBuf out, Result result) {
    switch (result) {
      case Result.Value(byte[] value) -> bytes(out, value);
      case Result.Failure(Answer.Reason reason, String message) ->
          text(text(out, reason.name()), message);
    }
  }

  static Result result(ByteBuf in, boolean isValue) {
    return isValue
        ? new Result.Value(bytes(in))
        : new Result.Failure(Answer.Reason.valueOf(text(in)), text(in));
  }

  static ByteBuf bytes(ByteBuf out, byte[] bytes) {
    return out.writeInt(bytes.length).writeBytes(bytes);
  }

  static byte[] bytes(ByteBuf in) {
    return bytes(in, in.readInt());
  }

  static byte[] bytes(ByteBuf in, int length) {
    byte[] bytes = new byte[length];
    in.readBytes(bytes);
    return bytes;
  }

  static ByteBuf text(ByteBuf out, String text) {
    return bytes(out, text.getBytes(UTF_8));
  }

  static String text(ByteBuf in) {
    return new String(bytes(in), UTF_8);
  }
}
