package dev.lanternfish.tables.text;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * Jackson decodes overlong forms, and does not look for surrogates in the strings that it skips.
 * This turns the first wrong byte of each into one that Jackson refuses, so that its error names
 * the place. UTF-16 and UTF-32 pass unchanged.
 */
public final class StrictUtf8 extends FilterInputStream {
  private static final byte INVALID = (byte) 0xF8;

  private int previous;
  private int bytesToJudgeBy = 2;
  private boolean isWide;

  public StrictUtf8(InputStream json) {
    super(json);
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return readNBytes(one, 0, 1) == 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int count = in.read(buffer, offset, length);
    int end = offset + count;
    // JSON in a wide encoding begins with a byte-order mark or has a zero there.
    for (int i = offset; i < end && bytesToJudgeBy > 0; i++, bytesToJudgeBy--) {
      isWide |= buffer[i] == 0 || Byte.toUnsignedInt(buffer[i]) >= 0xFE;
    }
    for (int i = offset; i < end && !isWide; i++) {
      int next = Byte.toUnsignedInt(buffer[i]);
      if (next >= 0x80 && !mayFollow(previous, next)) {
        buffer[i] = INVALID;
      }
      previous = next;
    }
    return count;
  }

  private static boolean mayFollow(int previous, int next) {
    return switch (previous) {
      case 0xE0 -> next >= 0xA0 && next < 0xC0;
      case 0xED -> next < 0xA0;
      case 0xF0 -> next >= 0x90 && next < 0xC0;
      case 0xF4 -> next < 0x90;
      default -> next != 0xC0 && next != 0xC1 && next < 0xF5;
    };
  }
}
