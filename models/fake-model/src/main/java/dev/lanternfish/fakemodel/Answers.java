package dev.lanternfish.fakemodel;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;

/** Every answer to one input, derived from its SHA-256, so that a row can be checked by itself. */
public final class Answers {
  public static final int DIMENSIONS = 16;

  private final byte[] digest;

  private Answers(byte[] digest) {
    this.digest = digest;
  }

  public static Answers to(String input) {
    return new Answers(
        Hashing.sha256().hashBytes(input.getBytes(StandardCharsets.UTF_8)).asBytes());
  }

  public String text() {
    return prefixed("A");
  }

  public String field(String name) {
    return prefixed(name + ":");
  }

  public <T> T choice(List<T> options) {
    return options.get((int) (number() % options.size()));
  }

  public boolean yes(int truePercent) {
    return number() % 100 < truePercent;
  }

  public float[] embedding() {
    float[] vector = new float[DIMENSIONS];
    for (int i = 0; i < vector.length; i++) {
      vector[i] = (float) ((Byte.toUnsignedInt(digest[i]) - 127.5) / 127.5);
    }
    return vector;
  }

  /** Stands for the input when counting distinct ones. */
  public long fingerprint() {
    return ByteBuffer.wrap(digest).getLong();
  }

  String prefixed(String prefix) {
    return prefix + HexFormat.of().formatHex(digest, 0, 8);
  }

  long number() {
    return fingerprint() >>> 32;
  }
}
