package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.attachment.Attachment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** Writes the messages of a request, which both APIs spell alike but for the cache's mark. */
final class Messages {
  private Messages() {}

  /** The instruction as a message, if there is one. */
  static void instruction(
      JsonGenerator json, ChatApi.Request request, String cacheMark, String role)
      throws IOException {
    if (request.wording().systemBytes() == 0) {
      return;
    }
    start(json, role);
    instructionContent(json, request, cacheMark);
    json.writeEndObject();
    if (role.equals("user")) {
      // Such models insist that roles alternate, and the row's text still stands alone.
      start(json, "assistant");
      json.writeString("OK.");
      json.writeEndObject();
    }
  }

  /**
   * @param cacheMark the field, as JSON, that ends the part to be cached
   */
  static void instructionContent(JsonGenerator json, ChatApi.Request request, String cacheMark)
      throws IOException {
    if (request.caching() != ChatApi.Caching.INSTRUCTION) {
      json.writeString(request.wording().system());
      return;
    }
    json.writeStartArray();
    json.writeStartObject();
    json.writeStringField("type", "text");
    json.writeFieldName("text");
    json.writeString(request.wording().system());
    json.writeRaw("," + cacheMark);
    json.writeEndObject();
    json.writeEndArray();
  }

  static void row(JsonGenerator json, byte[] text) throws IOException {
    start(json, "user");
    json.writeUTF8String(text, 0, text.length);
    json.writeEndObject();
  }

  /**
   * A row's content as a list of parts, in pieces of JSON. A blank text is left out, since APIs
   * refuse one.
   */
  static List<byte[]> parts(ChatApi api, byte[] text, List<Attachment> attachments) {
    List<byte[]> pieces = new ArrayList<>();
    String before = "[";
    String words = new String(text, UTF_8);
    if (!words.isBlank()) {
      pieces.add("[{\"type\":\"text\",\"text\":".getBytes(UTF_8));
      pieces.add(Json.write(words));
      pieces.add(new byte[] {'}'});
      before = ",";
    }
    for (Attachment attachment : attachments) {
      String[] around = api.part(attachment.type()).split("%s", 2);
      pieces.add((before + around[0]).getBytes(UTF_8));
      pieces.add(Base64.getEncoder().encode(attachment.content()));
      pieces.add(around[1].getBytes(UTF_8));
      before = ",";
    }
    pieces.add(new byte[] {']'});
    return pieces;
  }

  private static void start(JsonGenerator json, String role) throws IOException {
    json.writeStartObject();
    json.writeStringField("role", role);
    json.writeFieldName("content");
  }
}
