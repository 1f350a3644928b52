package dev.lanternfish.fakemodel;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import dev.lanternfish.core.attachment.MediaType;
import dev.lanternfish.core.model.Gateway;
import java.util.Base64;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An attachment in a request. The model reads it as {@code [md5]} after the text, so SQL can check
 * an answer. Markers in its first bytes count as if they were in the text.
 */
public record Media(MediaType type, byte[] content) {
  private static final int SCANNED_BYTES = 256;
  private static final int IMAGE_TOKENS = 765;
  private static final int DOCUMENT_TOKENS = 2000;
  private static final int AUDIO_BYTES_PER_TOKEN = 3200;

  /** What stands for these bytes in the input that is answered. */
  @SuppressWarnings("deprecation") // MD5 is what SQL has.
  public static String asText(byte[] content) {
    return "[" + Hashing.md5().hashBytes(content) + "]";
  }

  /** Bytes that pass for a type, and end in a label. */
  public static byte[] sample(MediaType type, String label) {
    String start =
        switch (type) {
          case PNG -> "\211PNG\r\n\032\n\0\0\0\rIHDR\0\0\4\0\0\0\4\0";
          case JPEG -> "\377\330\377";
          case GIF -> "GIF89a";
          case WEBP -> "RIFF\0\0\0\0WEBP";
          case PDF -> "%PDF-1.7 /Type/Page ";
          case WAV -> "RIFF\0\0\0\0WAVE";
          case MP3 -> "ID3";
        };
    return (start + label).getBytes(ISO_8859_1);
  }

  /** Null for a part that is text. It refuses a part of the other API. */
  static @Nullable Media ofPart(Gateway.Api api, JsonNode part) {
    String kind = part.path("type").asText("text");
    if (kind.equals("text")) {
      return null;
    }
    Media media =
        switch (kind) {
          case "image_url" -> ofDataUrl(part.at("/image_url/url").asText());
          case "file" -> {
            checkArgument(part.at("/file/filename").isTextual(), "a file needs a filename");
            yield ofDataUrl(part.at("/file/file_data").asText());
          }
          case "input_audio" ->
              of(
                  part.at("/input_audio/format").asText(),
                  decode(part.at("/input_audio/data").asText()));
          case "image", "document" ->
              of(part.at("/source/media_type").asText(), decode(part.at("/source/data").asText()));
          default -> throw new IllegalArgumentException("no such type of part");
        };
    checkArgument(
        kind.equals(media.partType(api)), "a part of type %s cannot hold this attachment", kind);
    return media;
  }

  private String partType(Gateway.Api api) {
    boolean openAi = api == Gateway.Api.OPENAI;
    return switch (type) {
      case PNG, JPEG, GIF, WEBP -> openAi ? "image_url" : "image";
      case PDF -> openAi ? "file" : "document";
      case WAV, MP3 -> openAi ? "input_audio" : "";
    };
  }

  private static Media ofDataUrl(String url) {
    int end = url.indexOf(";base64,");
    checkArgument(url.startsWith("data:") && end > 0, "expected a data URL");
    return of(
        url.substring("data:".length(), end), decode(url.substring(end + ";base64,".length())));
  }

  private static byte[] decode(String data) {
    return Base64.getDecoder().decode(data);
  }

  /**
   * @param claimed a MIME type or an extension
   */
  static Media of(String claimed, byte[] content) {
    return MediaType.of(content)
        .filter(type -> claimed.equals(type.mimeType()) || claimed.equals(type.extension()))
        .map(type -> new Media(type, content))
        .orElseThrow(() -> new IllegalArgumentException("an attachment is not of its stated type"));
  }

  /** The digits that are printed in it, if it is a plain picture of some. */
  public Optional<String> digits() {
    return DigitReader.read(this);
  }

  /** Returns its tokens. */
  long addTo(Question question, Behavior behavior) {
    checkArgument(
        !type.mimeType().matches(behavior.rejectMedia), "this model takes no %s", type.mimeType());
    question.findMarkers(
        new String(content, 0, Math.min(content.length, SCANNED_BYTES), ISO_8859_1));
    long tokens =
        switch (type) {
          case PNG, JPEG, GIF, WEBP -> IMAGE_TOKENS;
          case PDF -> DOCUMENT_TOKENS;
          case WAV, MP3 -> Math.ceilDiv(content.length, AUDIO_BYTES_PER_TOKEN);
        };
    return behavior.freeMedia ? 0 : (long) Math.ceil(tokens * behavior.promptDensity);
  }
}
