package dev.lanternfish.core.attachment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/** The types of attachment that models take. */
public enum MediaType {
  PNG("image/png"),
  JPEG("image/jpeg"),
  GIF("image/gif"),
  WEBP("image/webp"),
  PDF("application/pdf"),
  WAV("audio/wav"),
  MP3("audio/mpeg");

  private static final int START_BYTES = 4096;

  // Some programs pad the start of these two, and readers skip that.
  private static final Pattern PDF_HEADER = Pattern.compile("(?s).{0,7}\\s*+%PDF-");
  private static final CharMatcher MP3_PADDING = CharMatcher.is('\0');

  private final String mimeType;

  MediaType(String mimeType) {
    this.mimeType = mimeType;
  }

  /** By the first bytes of the content. */
  public static Optional<MediaType> of(byte[] content) {
    String start = new String(content, 0, Math.min(content.length, START_BYTES), ISO_8859_1);
    return Arrays.stream(values()).filter(type -> type.beginsAs(start)).findFirst();
  }

  private boolean beginsAs(String start) {
    return switch (this) {
      case PNG -> start.startsWith("\211PNG\r\n\032\n");
      case JPEG -> start.startsWith("\377\330\377");
      case GIF -> start.startsWith("GIF87a") || start.startsWith("GIF89a");
      case WEBP -> start.startsWith("RIFF") && start.startsWith("WEBP", 8);
      case PDF -> PDF_HEADER.matcher(start).lookingAt();
      case WAV -> start.startsWith("RIFF") && start.startsWith("WAVE", 8);
      case MP3 -> start.startsWith("ID3") || isLayerThreeFrame(MP3_PADDING.trimLeadingFrom(start));
    };
  }

  private static boolean isLayerThreeFrame(String start) {
    return start.length() > 1 && start.charAt(0) == 0xFF && (start.charAt(1) & 0xE6) == 0xE2;
  }

  public String mimeType() {
    return mimeType;
  }

  public String extension() {
    return name().toLowerCase(Locale.ROOT);
  }

  public Medium medium() {
    return switch (this) {
      case PNG, JPEG, GIF, WEBP -> Medium.IMAGE;
      case PDF -> Medium.PDF;
      case WAV, MP3 -> Medium.AUDIO;
    };
  }

  public boolean isAudio() {
    return this == WAV || this == MP3;
  }
}
