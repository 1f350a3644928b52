package dev.lanternfish.calls.wire;

import static dev.lanternfish.calls.wire.FrameFields.bytes;
import static dev.lanternfish.calls.wire.FrameFields.result;

import dev.lanternfish.gateway.provider.Result;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of pages of asks and of answers: the number of calls, a table with a row of fixed
 * width for each, and then their texts or values.
 */
final class PageFrames {
  /** A key, and the text's length. */
  private static final int ASK_BYTES = CallKey.BYTES + Integer.BYTES;

  /** A lane, an id, the value's length and its source. */
  private static final int ANSWER_BYTES = 3 * Integer.BYTES + 1;

  /** In place of a length, for an ask without its text, and for a row's failure. */
  private static final int ABSENT = -1;

  private static final Frame.Source[] SOURCES = Frame.Source.values();

  private PageFrames() {}

  static void write(ByteBuf out, Frame.Asks asks) {
    CallKey[] keys = asks.keys();
    Slice table = Slices.allocate(keys.length * ASK_BYTES);
    int textBytes = 0;
    for (int i = 0, at = 0; i < keys.length; i++, at += ASK_BYTES) {
      byte[] text = asks.texts()[i];
      table.setLong(at, keys[i].first());
      table.setLong(at + Long.BYTES, keys[i].second());
      table.setLong(at + 2 * Long.BYTES, keys[i].third());
      table.setLong(at + 3 * Long.BYTES, keys[i].fourth());
      table.setInt(at + CallKey.BYTES, text == null ? ABSENT : text.length);
      textBytes += text == null ? 0 : text.length;
    }
    out.ensureWritable(2 * Integer.BYTES + table.length() + textBytes);
    out.writeInt(asks.firstId()).writeInt(keys.length).writeBytes(table.byteArray());
    for (byte[] text : asks.texts()) {
      if (text != null) {
        out.writeBytes(text);
      }
    }
  }

  static Frame.Asks readAsks(int lane, ByteBuf in) {
    int firstId = in.readInt();
    int count = in.readInt();
    Slice table = Slices.wrappedBuffer(bytes(in, count * ASK_BYTES));
    CallKey[] keys = new CallKey[count];
    byte[] @Nullable [] texts = new byte[count][];
    for (int i = 0, at = 0; i < count; i++, at += ASK_BYTES) {
      keys[i] =
          new CallKey(
              table.getLong(at),
              table.getLong(at + Long.BYTES),
              table.getLong(at + 2 * Long.BYTES),
              table.getLong(at + 3 * Long.BYTES));
      int length = table.getInt(at + CallKey.BYTES);
      if (length != ABSENT) {
        texts[i] = bytes(in, length);
      }
    }
    return new Frame.Asks(lane, firstId, keys, texts);
  }

  static void write(ByteBuf out, Frame.Answers answers) {
    Slice table = Slices.allocate(answers.count() * ANSWER_BYTES);
    int valueBytes = 0;
    for (int i = 0, at = 0; i < answers.count(); i++, at += ANSWER_BYTES) {
      int length =
          answers.results()[i] instanceof Result.Value value ? value.bytes().length : ABSENT;
      table.setInt(at, answers.lanes()[i]);
      table.setInt(at + Integer.BYTES, answers.ids()[i]);
      table.setInt(at + 2 * Integer.BYTES, length);
      table.setByte(at + 3 * Integer.BYTES, answers.sources()[i].ordinal());
      valueBytes += Math.max(0, length);
    }
    out.ensureWritable(Integer.BYTES + table.length() + valueBytes);
    out.writeInt(answers.count()).writeBytes(table.byteArray());
    for (int i = 0; i < answers.count(); i++) {
      if (answers.results()[i] instanceof Result.Value value) {
        out.writeBytes(value.bytes());
      } else {
        result(out, answers.results()[i]);
      }
    }
  }

  static Frame.Answers readAnswers(ByteBuf in) {
    int count = in.readInt();
    Slice table = Slices.wrappedBuffer(bytes(in, count * ANSWER_BYTES));
    var answers =
        new Frame.Answers(
            count, new int[count], new int[count], new Frame.Source[count], new Result[count]);
    for (int i = 0, at = 0; i < count; i++, at += ANSWER_BYTES) {
      int length = table.getInt(at + 2 * Integer.BYTES);
      answers.lanes()[i] = table.getInt(at);
      answers.ids()[i] = table.getInt(at + Integer.BYTES);
      answers.sources()[i] = SOURCES[table.getByte(at + 3 * Integer.BYTES)];
      answers.results()[i] =
          length == ABSENT ? result(in, false) : new Result.Value(bytes(in, length));
    }
    return answers;
  }
}
