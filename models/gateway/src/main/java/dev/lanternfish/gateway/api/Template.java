package dev.lanternfish.gateway.api;

import static com.google.common.base.Preconditions.checkState;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** JSON that is encoded once, with gaps for the rows' texts. */
final class Template {
  /** No UTF-8 has this byte, so no instruction can hold it. The generator passes it on as it is. */
  private static final byte GAP = (byte) 0xFF;

  private static final byte[] NOTHING = {};

  /** What comes before each gap, and last what follows them all. */
  private final byte[][] parts;

  private final int fixedBytes;
  private byte @Nullable [][] escapedParts;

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
    return join(NOTHING, parts, texts, JsonStrings.ONCE, NOTHING);
  }

  /** The same as {@code fill(List.of(inner.fill(texts)))}, but it copies the texts only once. */
  byte[] fill(Template inner, List<byte[]> texts) {
    return join(parts[0], inner.escapedParts(), texts, JsonStrings.TWICE, parts[1]);
  }

  private byte[][] escapedParts() {
    if (escapedParts == null) {
      escapedParts = Arrays.stream(parts).map(JsonStrings.ONCE::escape).toArray(byte[][]::new);
    }
    return escapedParts;
  }

  private static byte[] join(
      byte[] head, byte[][] parts, List<byte[]> texts, JsonStrings strings, byte[] tail) {
    byte[] last = parts[parts.length - 1];
    int[] lengths = new int[parts.length - 1];
    int length = head.length + last.length + tail.length;
    for (int i = 0; i < lengths.length; i++) {
      lengths[i] = strings.escapedLength(texts.get(i));
      length += parts[i].length + lengths[i];
    }
    ByteBuffer out = ByteBuffer.allocate(length).put(head);
    for (int i = 0; i < lengths.length; i++) {
      strings.escape(texts.get(i), lengths[i], out.put(parts[i]));
    }
    return out.put(last).put(tail).array();
  }
}
