package dev.lanternfish.expr.regex;

import io.airlift.slice.Slice;
import io.airlift.slice.SliceUtf8;

/** One place in a text, counted in characters and in bytes. It only moves on. */
final class Place {
  private final String text;
  private final boolean ascii;
  private int chars;
  private int bytes;

  Place(String text, Slice encoded) {
    this.text = text;
    this.ascii = text.length() == encoded.length();
  }

  int bytesBefore(int offset) {
    while (!ascii && chars < offset) {
      advance();
    }
    return ascii ? offset : bytes;
  }

  int charsBefore(int offset) {
    while (!ascii && bytes < offset) {
      advance();
    }
    return ascii ? offset : chars;
  }

  private void advance() {
    int c = text.codePointAt(chars);
    chars += Character.charCount(c);
    bytes += SliceUtf8.lengthOfCodePoint(c);
  }
}
