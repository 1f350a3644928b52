package dev.lanternfish.expr.value;

import dev.lanternfish.core.Effort;
import dev.lanternfish.core.type.SqlType;

/**
 * Steps through the parts of an object or array whose text is known to be valid, decoding nothing.
 */
public final class JsonCursor {
  private final String json;
  private final boolean object;
  private int keyStart;
  private int keyEnd;
  private boolean keyIsEscaped;

  /** Whether the last string that was passed has an escape. */
  private boolean escaped;

  private int start;
  private int end;

  /** A scalar has no parts. */
  public JsonCursor(String json) {
    Effort.spend(json.length());
    this.json = json;
    int opening = skipSpace(0);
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
  public String key() {
    if (!object) {
      return "";
    }
    return keyIsEscaped
        ? JsonText.decode(json.substring(keyStart, keyEnd))
        : json.substring(keyStart + 1, keyEnd - 1);
  }

  public boolean hasKey(String key) {
    int length = keyEnd - keyStart - 2;
    return !object
        ? key.isEmpty()
        : keyIsEscaped
            ? key().equals(key)
            : length == key.length() && json.startsWith(key, keyStart + 1);
  }

  public boolean isString() {
    return json.charAt(start) == '"';
  }

  /** The contents of a value that is a string. */
  public String string() {
    return escaped ? JsonText.decode(value()) : json.substring(start + 1, end - 1);
  }

  /** As it is written. */
  public String value() {
    return json.substring(start, end);
  }

  private int afterValue(int from) {
    int position = from;
    int depth = 0;
    do {
      char c = at(position);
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
    for (char c; (c = at(position)) != '"'; position++) {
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

  private char at(int position) {
    if (position >= json.length()) {
      throw Errors.invalidText(SqlType.JSON);
    }
    return json.charAt(position);
  }
}
