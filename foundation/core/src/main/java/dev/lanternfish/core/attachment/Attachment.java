package dev.lanternfish.core.attachment;

/** An attachment's bytes, while a request is written. */
public record Attachment(MediaType type, byte[] content) {
  public static final int MAX_BYTES = 25 << 20;
}
