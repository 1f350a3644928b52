package dev.lanternfish.expr.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.type.SqlType;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Steps through the parts of an object or array whose UTF-8 is known to be valid JSON, decoding
 * nothing.
 */
public final class JsonCursor {
  private final byte[] json;
  private final int limit;
  private final boolean object;
  private int keyStart;
  private int keyEnd;
  private boolean keyIsEscaped;
  private int start;
  private int end;

  /** Whether the last string that was passed has an escape. */
  private boolean escaped;

  /** A scalar has no parts. */
  public JsonCursor(Slice text) {
    CancellationCheck.spend(text.length());
    json = text.byteArray();
    limit = text.byteArrayOffset() + text.length();
    int opening = skipSpace(text.byteArrayOffset());
    object = at(opening) == '{';
    end = object || at(opening) == '[' ? opening + 1 : -1;
  }

  public boolean next() {
    if (end < 0) {
      return false;
    }
    int position = skipSpace(end);
    if (at(position) == '}' || at(position) == ']') {
      end = -1;
      return false;
    }
    position = at(position) == ',' ? skipSpace(position + 1) : position;
    if (object) {
      keyStart = position;
      keyEnd = afterString(position);
      keyIsEscaped = escaped;
      position = skipSpace(skipSpace(keyEnd) + 1);
    }
    start = position;
    end = afterValue(position);
    return true;
  }

  /** Empty for an array's element. */
  public Slice key() {
    return object ? contents(keyStart, keyEnd, keyIsEscaped) : Slices.EMPTY_SLICE;
  }

  public boolean hasKey(Slice key) {
    if (!object || keyIsEscaped) {
      return key().equals(key);
    }
    int from = key.byteArrayOffset();
    return keyEnd - keyStart - 2 == key.length()
        && Arrays.equals(
            json, keyStart + 1, keyEnd - 1, key.byteArray(), from, from + key.length());
  }

  /** As it is written. */
  public Slice value() {
    return Slices.wrappedBuffer(json, start, end - start);
  }

  /** The value's contents if it is a string. */
  public @Nullable Slice string() {
    return json[start] == '"' ? contents(start, end, escaped) : null;
  }

  private Slice contents(int from, int to, boolean hasEscape) {
    return hasEscape
        ? Slices.utf8Slice(JsonText.decode(new String(json, from, to - from, UTF_8)))
        : Slices.wrappedBuffer(json, from + 1, to - from - 2);
  }

  private int afterValue(int from) {
    int position = from;
    int depth = 0;
    do {
      byte c = at(position);
      if (c == '"') {
        position = afterString(position);
      } else if (c == '{' || c == '[' || c == '}' || c == ']') {
        depth += c == '{' || c == '[' ? 1 : -1;
        position++;
      } else if (depth > 0) {
        position++;
      } else {
        do {
          c = at(++position);
        } while (c > ' ' && c != ',' && c != '}' && c != ']');
      }
    } while (depth > 0);
    return position;
  }

  private int afterString(int opening) {
    int position = opening + 1;
    escaped = false;
    for (byte c; (c = at(position)) != '"'; position++) {
      if (c == '\\') {
        escaped = true;
        position++;
      }
    }
    return position + 1;
  }

  private int skipSpace(int from) {
    int position = from;
    while (at(position) <= ' ') {
      position++;
    }
    return position;
  }

  private byte at(int position) {
    if (position >= limit) {
      throw Errors.invalidText(SqlType.JSON);
    }
    return json[position];
  }
}
