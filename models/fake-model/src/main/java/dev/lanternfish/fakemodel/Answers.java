package dev.lanternfish.fakemodel;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;

/** Every answer to one input, derived from its SHA-256, so that a row can be checked by itself. */
public final class Answers {
  public static final int DIMENSIONS = 16;

  private static final String LETTERS = "eeettaaooinnsshrdlcumwfgyp";

  private final String input;
  private final byte[] digest;

  private Answers(String input) {
    this.input = input;
    this.digest = Hashing.sha256().hashBytes(input.getBytes(StandardCharsets.UTF_8)).asBytes();
  }

  public static Answers to(String input) {
    return new Answers(input);
  }

  String input() {
    return input;
  }

  public String text() {
    return prefixed("A");
  }

  /** {@link #text} and made-up words, from half to one and a half times the mean length. */
  public String text(int meanTokens) {
    SplittableRandom random = new SplittableRandom(fingerprint());
    int length = 2 * meanTokens + random.nextInt(4 * meanTokens + 1);
    StringBuilder text = new StringBuilder(text());
    while (text.length() < length) {
      boolean gap = text.charAt(text.length() - 1) != ' ' && random.nextInt(5) == 0;
      text.append(
          gap && text.length() < length - 1
              ? ' '
              : LETTERS.charAt(random.nextInt(LETTERS.length())));
    }
    return text.toString();
  }

  public String field(String name) {
    return prefixed(name + ":");
  }

  public <T> T choice(List<T> options) {
    return options.get((int) (number() % options.size()));
  }

  public LocalDate date() {
    return LocalDate.ofYearDay(2027, 1).plusDays(number() % 365);
  }

  public boolean yes(int truePercent) {
    return number() % 100 < truePercent;
  }

  /** The probability of its label or boolean, for a request that asks for logprobs. */
  public double confidence() {
    return (1 + (fingerprint() & 0xFFFF) % 100) / 100.0;
  }

  public float[] embedding() {
    return embedding(DIMENSIONS);
  }

  public float[] embedding(int dimensions) {
    SplittableRandom random = new SplittableRandom(fingerprint());
    float[] vector = new float[dimensions];
    for (int i = 0; i < vector.length; i++) {
      vector[i] =
          i < DIMENSIONS
              ? (float) ((Byte.toUnsignedInt(digest[i]) - 127.5) / 127.5)
              : random.nextInt() * 0x1p-31f;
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

  public long number() {
    return fingerprint() >>> 32;
  }
}
