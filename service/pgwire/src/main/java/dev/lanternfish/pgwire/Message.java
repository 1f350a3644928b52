package dev.lanternfish.pgwire;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.expr.value.Texts;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A message from the client, read field by field.
 *
 * @param refusal why its body was skipped, which is thrown when a field is read
 */
record Message(char type, ByteBuffer body, @Nullable SqlException refusal) {
  /** The type of a start-up message, which has none on the wire. */
  static final char STARTUP = 0;

  Message(char type, ByteBuffer body) {
    this(type, body, null);
  }

  /** Reads what follows the type. */
  static Message read(char type, DataInputStream in, int maxBytes) throws IOException {
    return readBody(type, in, new byte[readLength(in, maxBytes)]);
  }

  static int readLength(DataInputStream in, int maxBytes) throws IOException {
    int length = in.readInt() - Integer.BYTES;
    if (length < 0) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "invalid message length");
    }
    if (length > maxBytes) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a message of " + length + " bytes is over the limit of " + maxBytes);
    }
    return length;
  }

  static Message readBody(char type, DataInputStream in, byte[] body) throws IOException {
    in.readFully(body);
    return new Message(type, ByteBuffer.wrap(body));
  }

  static Message skipBody(char type, DataInputStream in, int length, SqlException refusal)
      throws IOException {
    in.skipNBytes(length);
    return new Message(type, ByteBuffer.allocate(0), refusal);
  }

  char character() {
    return (char) require(1).get();
  }

  int unsignedShort() {
    return Short.toUnsignedInt(require(Short.BYTES).getShort());
  }

  int integer() {
    return require(Integer.BYTES).getInt();
  }

  /** A string that ends with a zero byte. */
  String string() {
    int length = 0;
    while (require(length + 1).get(body.position() + length) != 0) {
      length++;
    }
    String text = text(length);
    body.get();
    return text;
  }

  String text(int length) {
    CancellationCheck.spend(2L * length);
    Slice text = bytes(length);
    Texts.checkUtf8(text);
    return text.toStringUtf8();
  }

  Slice bytes(int length) {
    Slice bytes = Slices.wrappedBuffer(require(length).array(), body.position(), length);
    body.position(body.position() + length);
    return bytes;
  }

  /** A list that starts with its length. */
  <T> List<T> list(Supplier<T> element) {
    int count = unsignedShort();
    List<T> elements = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      elements.add(element.get());
    }
    return elements;
  }

  private ByteBuffer require(int bytes) {
    if (refusal != null) {
      throw refusal;
    }
    if (bytes < 0 || body.remaining() < bytes) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "insufficient data left in message");
    }
    return body;
  }
}
