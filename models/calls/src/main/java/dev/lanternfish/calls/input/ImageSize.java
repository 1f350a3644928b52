package dev.lanternfish.calls.input;

import dev.lanternfish.core.attachment.MediaType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;

/** An image's width and height in pixels. */
record ImageSize(int width, int height) {
  /** Empty if its header is damaged. */
  static Optional<ImageSize> of(MediaType type, byte[] content) {
    ByteBuffer big = ByteBuffer.wrap(content);
    ByteBuffer little = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    try {
      ImageSize size =
          switch (type) {
            case PNG -> new ImageSize(big.getInt(16), big.getInt(20));
            case GIF -> new ImageSize(little.getChar(6), little.getChar(8));
            case JPEG -> ofJpeg(big);
            case WEBP -> ofWebp(little);
            default -> throw new IllegalArgumentException(type + " is no image");
          };
      return size.width > 0 && size.height > 0 ? Optional.of(size) : Optional.empty();
    } catch (IndexOutOfBoundsException _) {
      return Optional.empty();
    }
  }

  /** Skips from segment to segment, since one may hold a thumbnail with a frame of its own. */
  private static ImageSize ofJpeg(ByteBuffer in) {
    for (int at = 2; ; ) {
      int marker = Byte.toUnsignedInt(in.get(at + 1));
      boolean startsFrame =
          marker >> 4 == 0xC && marker != 0xC4 && marker != 0xC8 && marker != 0xCC;
      if (startsFrame) {
        return new ImageSize(in.getChar(at + 7), in.getChar(at + 5));
      }
      at += marker == 0xFF ? 1 : 2 + in.getChar(at + 2);
    }
  }

  /** The first chunk is extended, lossless or lossy. */
  private static ImageSize ofWebp(ByteBuffer in) {
    return switch (in.get(15)) {
      case 'X' -> new ImageSize(1 + (in.getInt(23) >>> 8), 1 + (in.getInt(26) >>> 8));
      case 'L' -> new ImageSize(1 + (in.getInt(21) & 0x3FFF), 1 + ((in.getInt(21) >> 14) & 0x3FFF));
      default -> new ImageSize(in.getChar(26) & 0x3FFF, in.getChar(28) & 0x3FFF);
    };
  }
}
