package dev.lanternfish.expr.regex;

import dev.lanternfish.core.CancellationCheck;

/** A text that counts the reads of its characters, which is the one way into a search under way. */
public final class MeteredText implements CharSequence {

  private final String text;
  private long steps;

  /** The last position that was read. */
  int furthest;

  MeteredText(String text, long mostSteps) {
    this.text = text;
    this.steps = mostSteps;
  }

  public static CharSequence unlimited(String text) {
    return new MeteredText(text, Long.MAX_VALUE);
  }

  @Override
  public char charAt(int index) {
    if (--steps < 0) {
      throw Backtracker.tooMuch();
    }
    CancellationCheck.spend(1);
    furthest = Math.max(furthest, index);
    return text.charAt(index);
  }

  @Override
  public int length() {
    return text.length();
  }

  @Override
  public CharSequence subSequence(int start, int end) {
    return text.substring(start, end);
  }

  @Override
  public String toString() {
    return text;
  }
}
