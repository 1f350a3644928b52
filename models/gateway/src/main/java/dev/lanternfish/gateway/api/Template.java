package dev.lanternfish.gateway.api;

import static com.google.common.base.Preconditions.checkState;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** JSON that is encoded once, with gaps for the rows' texts. */
final class Template {
  /** No UTF-8 has this byte, so no instruction can hold it. The generator passes it on as it is. */
  private static final byte GAP = (byte) 0xFF;

  /** What comes before each gap, and last what follows them all. */
  private final byte[][] parts;

  private final int fixedBytes;

  /**
   * @param writer gives the JSON for some texts, with each of them once as a string, in order
   */
  Template(int texts, Function<List<byte[]>, byte[]> writer) {
    byte[] json = writer.apply(Collections.nCopies(texts, new byte[] {GAP}));
    fixedBytes = json.length - texts;
    parts = new byte[texts + 1][];
    int gaps = 0;
    int start = 0;
    for (int at = 0; at < json.length; at++) {
      if (json[at] == GAP) {
        parts[gaps++] = Arrays.copyOfRange(json, start, at);
        start = at + 1;
      }
    }
    checkState(gaps == texts, "a template has the wrong number of gaps");
    parts[texts] = Arrays.copyOfRange(json, start, json.length);
  }

  int texts() {
    return parts.length - 1;
  }

  /** Puts any JSON value, given in pieces, in place of its only string. */
  byte[] replaceString(List<byte[]> value) {
    ByteBuffer out =
        ByteBuffer.allocate(fixedBytes - 2 + value.stream().mapToInt(piece -> piece.length).sum());
    out.put(parts[0], 0, parts[0].length - 1);
    value.forEach(out::put);
    return out.put(parts[1], 1, parts[1].length - 1).array();
  }

  /** The bytes that its writer would give for these texts. */
  byte[] fill(List<byte[]> texts) {
    int length = fixedBytes;
    for (byte[] text : texts) {
      length += JsonStrings.escapedLength(text);
    }
    ByteBuffer out = ByteBuffer.allocate(length);
    for (int i = 0; i < texts(); i++) {
      JsonStrings.escape(texts.get(i), out.put(parts[i]));
    }
    return out.put(parts[texts()]).array();
  }
}
