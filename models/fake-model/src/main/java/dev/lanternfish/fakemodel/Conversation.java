package dev.lanternfish.fakemodel;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lanternfish.core.model.Gateway;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages of a chat request, and the model's turn, in neither API's form. */
final class Conversation {
  enum Ending {
    WHOLE,
    CUT_OFF,
    FILTERED,
    REFUSED
  }

  record Turn(String content, Ending ending) {}

  private final Question question;
  private final Behavior behavior;
  private final String model;
  private final JsonNode schema;
  private final Gateway.Api api;

  /** The field by which a part of a message ends a prefix to cache. */
  private final String cacheMark;

  private final List<String> texts = new ArrayList<>(2);
  private long bytes;
  private long mediaTokens;
  private @Nullable String lastOfUser;
  private @Nullable Media lastMedia;

  /**
   * @param schema a missing node for prose
   */
  Conversation(
      Question question, Behavior behavior, String model, JsonNode schema, Gateway.Api api) {
    this.question = question;
    this.behavior = behavior;
    this.model = model;
    this.schema = schema;
    this.api = api;
    cacheMark = api == Gateway.Api.OPENAI ? "prompt_cache_breakpoint" : "cache_control";
  }

  /**
   * @param content a text, or a list of parts
   */
  void add(String role, JsonNode content) {
    int first = texts.size();
    if (content.isArray()) {
      for (JsonNode part : content) {
        if (Media.ofPart(api, part) instanceof Media media) {
          if (!behavior.dropMedia) {
            mediaTokens += media.addTo(question, behavior);
            texts.add(Media.asText(media.content()));
            lastMedia = media;
          }
        } else {
          addText(part.path("text").asText());
        }
        if (part.hasNonNull(cacheMark)) {
          markForCache();
        }
      }
    } else {
      addText(content.asText());
    }
    if (role.equals("user")) {
      lastOfUser =
          content.isArray()
              ? String.join("", texts.subList(first, texts.size()))
              : content.asText();
    }
  }

  private void addText(String text) {
    texts.add(text);
    bytes += Question.bytes(text);
  }

  void markForCache() {
    long tokens = Question.promptTokens(bytes, behavior);
    if (tokens >= behavior.minCachedTokens) {
      Hasher hash =
          Hashing.murmur3_128()
              .newHasher()
              .putString(
                  model + schema + (behavior.cacheRequestsPerMinute > 0 ? question.cacheKey : ""),
                  UTF_8);
      texts.forEach(text -> hash.putString(text, UTF_8).putInt(text.length()));
      question.prefixes.add(new PromptCache.Prefix(hash.hash(), tokens));
    }
  }

  Turn answer(long cap) throws IOException {
    checkArgument(lastOfUser != null, "no user message");
    question.inputTokens = Question.promptTokens(bytes, behavior) + mediaTokens;
    question.longestInputTokens = question.inputTokens;
    question.outputCap = cap;
    String usual = ChatContent.of(schema, lastOfUser, question, behavior);
    boolean asksForDigits = schema.isMissingNode() && lastOfUser.contains("digits");
    Turn turn =
        end(asksForDigits && lastMedia != null ? lastMedia.digits().orElse(usual) : usual, cap);
    question.outputTokens = Question.tokens(Question.bytes(turn.content()));
    return turn;
  }

  private Turn end(String content, long cap) {
    if (question.markers.contains(Marker.FILTEREDROW)) {
      return new Turn("", Ending.FILTERED);
    } else if (question.markers.contains(Marker.REFUSEDROW)) {
      return new Turn("", Ending.REFUSED);
    } else if (cap > 0 && Question.tokens(Question.bytes(content)) > cap) {
      return new Turn(
          content.substring(0, Math.clamp(4 * cap, 0, content.length())), Ending.CUT_OFF);
    } else if (question.markers.contains(Marker.CUTOFFROW)
        || ModelService.happens(behavior.shareCutOff)) {
      return new Turn(content.substring(0, content.length() / 2), Ending.CUT_OFF);
    }
    return new Turn(content, Ending.WHOLE);
  }
}
