package dev.lanternfish.calls.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.AnswerShape;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One row's packed answer, held back to be compared with what the row is answered alone. */
final class SpotCheck {
  /** An answer must be this much more like a neighbour's than its own to be taken for that. */
  private static final double CLEARLY = 1.5;

  /** Four words, or eight characters of a script that has no spaces. */
  private static final Pattern PROSE =
      Pattern.compile("(?:\\s++\\S++){3}|[\\p{IsHan}\\p{IsHiragana}\\p{IsKatakana}\\p{IsThai}]{8}");

  final PackCheck check;
  private final AnswerShape shape;
  private final List<byte[]> pack;
  private final int position;
  private byte @Nullable [] firstSingle;

  SpotCheck(PackCheck check, AnswerShape shape, List<byte[]> pack, int position) {
    this.check = check;
    this.shape = shape;
    this.pack = pack;
    this.position = position;
  }

  /** Takes a single answer, and says whether the audit is over or needs another. */
  boolean endsWith(byte[] single) {
    boolean likePacked = agree(single, pack.get(position));
    if (firstSingle == null && !likePacked) {
      firstSingle = single;
      return false;
    }
    if (firstSingle == null || likePacked == agree(single, firstSingle)) {
      check.found(PackCheck.Finding.AGREED);
    } else {
      check.found(likePacked ? PackCheck.Finding.SINGLE_ODD : PackCheck.Finding.PACKED_ODD);
    }
    return true;
  }

  private boolean agree(byte[] answer, byte[] other) {
    boolean equal = Arrays.equals(answer, other);
    if (equal || shape.hasFewValues()) {
      return equal;
    }
    if (shape instanceof AnswerShape.Text) {
      return textsAgree(answer, other, pack);
    }
    return valuesAgree(json(answer), json(other), JsonPointer.empty());
  }

  /** Documents agree field by field, and only a text of several words may be worded otherwise. */
  private boolean valuesAgree(JsonNode value, JsonNode other, JsonPointer at) {
    if (value.getNodeType() != other.getNodeType() || value.size() != other.size()) {
      return false;
    }
    return switch (value.getNodeType()) {
      case OBJECT ->
          value
              .propertyStream()
              .map(Map.Entry::getKey)
              .allMatch(
                  name -> valuesAgree(value.get(name), other.path(name), at.appendProperty(name)));
      case ARRAY ->
          IntStream.range(0, value.size())
              .allMatch(i -> valuesAgree(value.get(i), other.get(i), at.appendIndex(i)));
      case NUMBER -> value.decimalValue().compareTo(other.decimalValue()) == 0;
      default ->
          value.equals(other)
              || (isProse(value)
                  && isProse(other)
                  && textsAgree(
                      utf8(value),
                      utf8(other),
                      Lists.transform(pack, each -> utf8(json(each).at(at)))));
    };
  }

  private static boolean isProse(JsonNode value) {
    return PROSE.matcher(value.asText()).find();
  }

  private static JsonNode json(byte[] stored) {
    return Json.read(stored, JsonNode.class);
  }

  private static byte[] utf8(JsonNode value) {
    return value.asText().getBytes(UTF_8);
  }

  /** Free texts agree if the one can be told from its neighbours by the other's words. */
  private boolean textsAgree(byte[] answer, byte[] other, List<byte[]> neighbours) {
    List<byte[]> candidates = new ArrayList<>(neighbours);
    candidates.set(position, other);
    WordOverlap overlap = new WordOverlap(List.of(answer), candidates);
    for (int i = 0; i < candidates.size(); i++) {
      if (overlap.score(0, i) >= CLEARLY * overlap.score(0, position)) {
        return false;
      }
    }
    return true;
  }
}
