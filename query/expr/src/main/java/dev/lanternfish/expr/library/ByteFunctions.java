package dev.lanternfish.expr.library;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Bytes;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.expr.format.ByteText;
import dev.lanternfish.expr.format.Encodings;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.value.Errors;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;

/** Functions on bytea, digests and encodings. */
final class ByteFunctions {
  private static final int BASE64_LINE = 76;

  private ByteFunctions() {}

  static void declare(Library library) {
    library.addKernel("length(bytea) int4", Loops.measure(Slice::length));
    library.addKernel("octet_length(bytea) int4", Loops.measure(Slice::length));
    library.add(
        "||(bytea, bytea) bytea",
        row -> Slices.wrappedBuffer(Bytes.concat(row.bytes(0), row.bytes(1))));
    for (String type : List.of("text", "bytea")) {
      library.add(
          "md5(" + type + ") text", row -> HexFormat.of().formatHex(digest("MD5", row.bytes(0))));
    }
    for (int bits : List.of(224, 256, 384, 512)) {
      library.add(
          "sha" + bits + "(bytea) bytea",
          row -> Slices.wrappedBuffer(digest("SHA-" + bits, row.bytes(0))));
    }
    library.addKernel(
        "bit_length(bytea) int4", Loops.measure(bytes -> (long) bytes.length() * Byte.SIZE));
    library.add("get_byte(bytea, int4) int4", row -> byteAt((Slice) row.value(0), row.integer(1)));
    library.add("encode(bytea, text) text", row -> encode(row.bytes(0), row.text(1)));
    library.add(
        "decode(text, text) bytea", row -> Slices.wrappedBuffer(decode(row.text(0), row.text(1))));
    library.add("convert_to(text, name) bytea", ByteFunctions::convertTo);
    library.add("convert_from(bytea, name) text", ByteFunctions::convertFrom);
  }

  private static int byteAt(Slice bytes, int index) {
    if (index < 0 || index >= bytes.length()) {
      throw new SqlException(SqlState.ARRAY_SUBSCRIPT_ERROR, "index out of valid range");
    }
    return bytes.getUnsignedByte(index);
  }

  private static byte[] digest(String algorithm, byte[] bytes) {
    try {
      return MessageDigest.getInstance(algorithm).digest(bytes);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String encode(byte[] bytes, String format) {
    return switch (format.toLowerCase(Locale.ROOT)) {
      case "hex" -> HexFormat.of().formatHex(bytes);
      case "base64" ->
          Base64.getMimeEncoder(BASE64_LINE, new byte[] {'\n'}).encodeToString(bytes)
              + (bytes.length > 0 && bytes.length % (BASE64_LINE / 4 * 3) == 0 ? "\n" : "");
      case "escape" -> ByteText.formatEscaped(bytes);
      default -> throw Errors.invalidParameter("unrecognized encoding");
    };
  }

  private static byte[] decode(String text, String format) {
    try {
      return switch (format.toLowerCase(Locale.ROOT)) {
        case "hex" -> ByteText.parseHex(text);
        case "base64" -> Base64.getDecoder().decode(CharMatcher.whitespace().removeFrom(text));
        case "escape" -> ByteText.parseEscaped(text);
        default -> throw Errors.invalidParameter("unrecognized encoding");
      };
    } catch (IllegalArgumentException e) {
      throw Errors.invalidParameter("invalid base64 sequence");
    }
  }

  private static Slice convertTo(Row row) {
    try {
      return Slices.wrappedHeapBuffer(
          charset(row).newEncoder().encode(CharBuffer.wrap(row.text(0))));
    } catch (CharacterCodingException _) {
      throw new SqlException(
          SqlState.UNTRANSLATABLE_CHARACTER,
          "a character has no equivalent in encoding \"" + row.text(1) + "\"");
    }
  }

  private static String convertFrom(Row row) {
    try {
      String text =
          charset(row).newDecoder().decode(((Slice) row.value(0)).toByteBuffer()).toString();
      if (text.indexOf(0) < 0) {
        return text;
      }
    } catch (CharacterCodingException _) {
      // Reported as a zero byte is.
    }
    throw new SqlException(
        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
        "invalid byte sequence for encoding \"" + row.text(1) + "\"");
  }

  private static Charset charset(Row row) {
    return Encodings.named(row.text(1))
        .filter(Charset::canEncode)
        .orElseThrow(
            () -> Errors.invalidParameter("invalid encoding name \"" + row.text(1) + "\""));
  }
}
