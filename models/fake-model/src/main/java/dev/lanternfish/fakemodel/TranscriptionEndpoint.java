package dev.lanternfish.fakemodel;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** POST /v1/audio/transcriptions. */
final class TranscriptionEndpoint {
  private static final Pattern FIELD =
      Pattern.compile(
          "\r\nContent-Disposition: form-data; name=\"([^\"]+)\"(?:; filename=\"[^\"]*\\.(\\w+)\")?(?:\r\n[^\r]+)*\r\n\r\n");

  private TranscriptionEndpoint() {}

  static ObjectNode answer(String contentType, byte[] body, Question question, Behavior behavior) {
    String[] type = contentType.split("; boundary=", 2);
    checkArgument(type.length == 2 && type[0].equals("multipart/form-data"), "expected a form");
    List<String> parts =
        Splitter.on("\r\n--" + type[1]).splitToList("\r\n" + new String(body, ISO_8859_1));
    checkArgument(parts.size() > 2 && parts.getLast().startsWith("--"), "the form has no end");
    Set<String> names = new HashSet<>();
    Media recording = null;
    for (String part : parts.subList(1, parts.size() - 1)) {
      Matcher field = FIELD.matcher(part);
      checkArgument(field.lookingAt(), "a field has no name");
      names.add(field.group(1));
      if (field.group(1).equals("file")) {
        recording =
            Media.of(
                String.valueOf(field.group(2)), part.substring(field.end()).getBytes(ISO_8859_1));
      }
    }
    if (recording == null || !recording.type().isAudio() || !names.contains("model")) {
      throw new IllegalArgumentException("a transcription needs a model and a recording");
    }
    question.inputTokens = recording.addTo(question, behavior);
    String text = question.addRow(Media.asText(recording.content())).text(behavior.answerTokens);
    question.outputTokens = Question.tokens(Question.bytes(text));
    return JsonNodeFactory.instance.objectNode().put("text", text);
  }

  static void putUsage(ObjectNode usage, Question question) {
    usage
        .put("type", "tokens")
        .put("input_tokens", question.inputTokens)
        .put("output_tokens", question.outputTokens)
        .put("total_tokens", question.inputTokens + question.outputTokens);
  }
}
