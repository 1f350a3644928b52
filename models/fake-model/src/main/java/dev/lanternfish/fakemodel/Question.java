package dev.lanternfish.fakemodel;

import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.model.Tier;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** What one request asks about, filled in while it is read. */
final class Question {
  private static final Pattern TAG = Pattern.compile("\\[tag:([^]]*)]");
  private static final List<Marker> MARKERS = List.of(Marker.values());

  final List<Answers> rows = new ArrayList<>(1);
  final Set<Marker> markers = EnumSet.noneOf(Marker.class);

  /** For each [tag:NAME], the inputs that carry it. */
  final Map<String, List<Answers>> tags = new HashMap<>();

  /** The starts of its prompt that are to be cached, the shortest first. */
  final List<PromptCache.Prefix> prefixes = new ArrayList<>(0);

  String cacheKey = "";
  Tier tier = Tier.STANDARD;
  long inputTokens;
  long cachedTokens;
  long cacheWriteTokens;
  long longestInputTokens;
  long outputTokens;
  long outputCap;

  /** In Unix seconds. */
  double arrivedAt;

  static int bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8).length;
  }

  static long tokens(long bytes) {
    return Math.ceilDiv(bytes, 4);
  }

  static long promptTokens(long bytes, Behavior behavior) {
    return (long) Math.ceil(bytes * behavior.promptDensity / 4);
  }

  /** Those that were neither read from the cache nor written to it. */
  long plainInputTokens() {
    return inputTokens - cachedTokens - cacheWriteTokens;
  }

  double cost(Behavior prices) {
    double list =
        plainInputTokens() * prices.inputPrice
            + cachedTokens * prices.cachedInputPrice
            + cacheWriteTokens * prices.cacheWritePrice
            + outputTokens * prices.outputPrice;
    boolean isLong = prices.longPromptTokens > 0 && inputTokens > prices.longPromptTokens;
    return list * (isLong ? 5 : 1) / 1e6 * (tier == Tier.STANDARD ? 1 : 1 - prices.batchDiscount);
  }

  long countedTokens(Quota.TokenCounting rule) {
    return switch (rule) {
      case PROMPT_PLUS_CAP -> inputTokens + outputCap;
      case LARGER -> Math.max(inputTokens, outputCap);
      case PROMPT -> inputTokens;
      case UNCACHED_PROMPT -> inputTokens - cachedTokens;
      case USAGE -> inputTokens + outputTokens;
    };
  }

  void findMarkers(String text) {
    for (Marker marker : MARKERS) {
      if (text.contains(marker.name())) {
        markers.add(marker);
      }
    }
  }

  Answers addRow(String text) {
    findMarkers(text);
    Answers answers = Answers.to(text);
    if (text.contains("[tag:")) {
      TAG.matcher(text)
          .results()
          .map((MatchResult tag) -> tag.group(1))
          .distinct()
          .forEach(tag -> tags.computeIfAbsent(tag, _ -> new ArrayList<>(1)).add(answers));
    }
    rows.add(answers);
    return answers;
  }
}
