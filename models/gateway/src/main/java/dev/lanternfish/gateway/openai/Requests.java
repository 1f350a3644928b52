package dev.lanternfish.gateway.openai;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Model;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Writes request bodies. Texts go from UTF-8 to JSON without being decoded. */
public final class Requests {
  /** No name for the output cap works everywhere. */
  public enum CapField {
    /** Refused by newer OpenAI models, with an error that says so. */
    MAX_TOKENS("max_tokens"),
    /** Silently ignored by Ollama, so never the first choice. */
    MAX_COMPLETION_TOKENS("max_completion_tokens");

    private final String jsonName;

    CapField(String jsonName) {
      this.jsonName = jsonName;
    }
  }

  private interface Fields {
    void write(JsonGenerator json) throws IOException;
  }

  private Requests() {}

  /** The path below the gateway's URL. */
  public static String operation(Model.Kind kind) {
    return kind == Model.Kind.EMBEDDING ? "embeddings" : "chat/completions";
  }

  /** Several texts make a batch of embeddings or a packed chat request. */
  public static byte[] body(Prompt prompt, List<byte[]> texts, CapField capField) {
    return object(
        json -> {
          json.writeStringField("model", prompt.model().remoteName());
          if (prompt.model().kind() == Model.Kind.EMBEDDING) {
            embeddings(json, texts);
          } else {
            chat(json, prompt, texts, capField);
          }
        });
  }

  private static void embeddings(JsonGenerator json, List<byte[]> texts) throws IOException {
    json.writeStringField("encoding_format", "base64");
    json.writeArrayFieldStart("input");
    for (byte[] text : texts) {
      json.writeUTF8String(text, 0, text.length);
    }
    json.writeEndArray();
  }

  private static void chat(JsonGenerator json, Prompt prompt, List<byte[]> texts, CapField capField)
      throws IOException {
    Prompt.Wording wording = prompt.wording(texts);
    json.writeNumberField("temperature", prompt.model().temperature());
    json.writeNumberField(capField.jsonName, prompt.outputCap(texts));
    if (wording.format() != null) {
      json.writeFieldName("response_format");
      json.writeRawValue(wording.format());
    }
    json.writeArrayFieldStart("messages");
    if (wording.systemBytes() > 0) {
      startMessage(json, "system");
      json.writeString(wording.system());
      json.writeEndObject();
    }
    startMessage(json, "user");
    byte[] text = prompt.isPacked(texts) ? object(rows -> rows(rows, texts)) : texts.getFirst();
    json.writeUTF8String(text, 0, text.length);
    json.writeEndObject();
    json.writeEndArray();
  }

  private static void startMessage(JsonGenerator json, String role) throws IOException {
    json.writeStartObject();
    json.writeStringField("role", role);
    json.writeFieldName("content");
  }

  /** A row's id is its position. */
  private static void rows(JsonGenerator json, List<byte[]> texts) throws IOException {
    json.writeArrayFieldStart("rows");
    for (int id = 0; id < texts.size(); id++) {
      json.writeStartObject();
      json.writeStringField("id", Integer.toString(id));
      json.writeFieldName("text");
      json.writeUTF8String(texts.get(id), 0, texts.get(id).length);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static byte[] object(Fields fields) {
    ByteArrayOutputStream out = new ByteArrayOutputStream(0);
    try (JsonGenerator json = Json.MAPPER.getFactory().createGenerator(out)) {
      json.writeStartObject();
      fields.write(json);
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }
}
