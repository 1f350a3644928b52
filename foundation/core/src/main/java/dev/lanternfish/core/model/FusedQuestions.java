package dev.lanternfish.core.model;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.SliceInput;
import io.airlift.slice.SliceOutput;
import io.airlift.slice.Slices;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * The answer to several questions about one text: an object with a field for each. It is never
 * stored, but {@link #split} into their answers.
 */
public record FusedQuestions(List<Question> parts) implements AnswerShape.Written {
  public static final int MOST_PARTS = 16;

  private static final String LEAD =
      "Do each task by itself, and give its answer under the task's key.";
  private static final int TOKENS_AROUND_A_PART = 8;
  private static final int NO_ANSWER = -1;

  /** The one question that asks them all. Each part has the room that it would have alone. */
  public Question asOne(Model model) {
    var instruction = new StringJoiner("\n").add(LEAD);
    long tokens = 0;
    int named = model.maxOutputTokens();
    for (int i = 0; i < parts.size(); i++) {
      instruction.add(keyOf(i) + ": " + parts.get(i).instruction());
      tokens += TOKENS_AROUND_A_PART + (long) (named > 0 ? named : parts.get(i).size().tokens());
    }
    var size = new Question.Size(Math.clamp(tokens, 1, Integer.MAX_VALUE), 0, named > 0);
    return new Question(parts.getFirst().function(), instruction.toString(), this, size, false);
  }

  @Override
  public ObjectNode schema() {
    Map<String, ObjectNode> fields = new LinkedHashMap<>();
    for (int i = 0; i < parts.size(); i++) {
      ObjectNode alone = isProse(i) ? shapeOf(i).schema() : shapeOf(i).replySchema();
      fields.put(keyOf(i), alone.put("description", parts.get(i).instruction()));
    }
    return Schemas.object(fields);
  }

  @Override
  public String sketch() {
    var fields = new StringJoiner(", ", "{", "}");
    for (int i = 0; i < parts.size(); i++) {
      fields.add(
          "\"" + keyOf(i) + "\": " + (isProse(i) ? shapeOf(i).sketch() : shapeOf(i).replySketch()));
    }
    return fields.toString();
  }

  /** A part that is missing or off its schema spoils no other. */
  @Override
  public byte @Nullable [] encode(JsonNode answer) {
    if (!answer.isObject()) {
      return null;
    }
    List<byte @Nullable []> values = new ArrayList<>(parts.size());
    for (int i = 0; i < parts.size(); i++) {
      JsonNode part = answer.path(keyOf(i));
      boolean isWrapped = part.has("answer") && !isProse(i) && shapeOf(i).isWrapped();
      values.add(
          part.isMissingNode() ? null : shapeOf(i).encode(isWrapped ? part.get("answer") : part));
    }
    return join(values);
  }

  /** The reverse of {@link #split}. */
  public static byte[] join(List<byte @Nullable []> values) {
    SliceOutput out = new DynamicSliceOutput(64);
    for (byte[] value : values) {
      if (value == null) {
        out.writeInt(NO_ANSWER);
      } else {
        out.appendInt(value.length).writeBytes(value);
      }
    }
    return out.slice().getBytes();
  }

  /** Each part's answer in its stored form, or null where the reply had none. */
  public List<byte @Nullable []> split(byte[] encoded) {
    List<byte @Nullable []> values = new ArrayList<>(parts.size());
    for (SliceInput in = Slices.wrappedBuffer(encoded).getInput(); in.isReadable(); ) {
      int length = in.readInt();
      values.add(length == NO_ANSWER ? null : in.readSlice(length).getBytes());
    }
    return values;
  }

  public static String keyOf(int part) {
    return "q" + (part + 1);
  }

  private boolean isProse(int part) {
    return shapeOf(part) instanceof AnswerShape.Text;
  }

  private AnswerShape.Written shapeOf(int part) {
    return (AnswerShape.Written) parts.get(part).shape();
  }
}
