package dev.lanternfish.calls.simulation;

import dev.lanternfish.calls.simulation.Service.Arrival;
import dev.lanternfish.calls.simulation.Service.Odd;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes up replies that hold no answer, in words and shapes that the engine has not been told of.
 */
final class OddReplies {
  /** Not 402 or 413, which have a meaning whatever their words. */
  private static final List<Integer> STATUSES =
      List.of(
          200, 200, 202, 302, 400, 400, 401, 403, 404, 409, 418, 422, 424, 429, 500, 500, 501, 502,
          503, 520);

  /** They come close to the known wordings. */
  private static final List<String> WORDS =
      List.of(
          "too many tokens",
          "context window",
          "context size",
          "token limit",
          "reached",
          "content filter",
          "unavailable",
          "quota",
          "length",
          "busy",
          "try later",
          "upstream",
          "input",
          "policy");

  private static final List<String> FINISH_REASONS =
      List.of(
          "throttled",
          "error_finish",
          "token_limit_exceeded",
          "context_busy",
          "blocked_upstream",
          "filter_down",
          "incomplete_stream",
          "overloaded");

  private OddReplies() {}

  static Function<Arrival, Odd> any(RandomGenerator random) {
    String words =
        Stream.generate(() -> pick(random, WORDS)).limit(3).collect(Collectors.joining(", "));
    int status = pick(random, STATUSES);
    boolean billed = random.nextBoolean();
    Map<String, Object> error = Map.of("message", words, "code", pick(random, WORDS));
    return switch (random.nextInt(9)) {
      case 0, 1 -> reply(status, Map.of("error", error), billed);
      case 2 ->
          reply(status, Map.of(pick(random, List.of("error", "detail", "message")), words), billed);
      case 3 -> _ -> new Odd(status, List.of(Map.of("error", error)), 0, 0);
      case 4 -> reply(200, Map.of("choices", List.of()), billed);
      case 5 -> reply(200, Map.of("choices", List.of(Map.of("error", error))), billed);
      case 6, 7 -> reply(200, chat(words, pick(random, FINISH_REASONS), ""), true);
      default -> standIn("pebble-mini");
    };
  }

  static Function<Arrival, Odd> standIn(String name) {
    return reply(200, chat("Another's words.", "stop", name), true);
  }

  static Map<String, Object> chat(String content, String finishReason, String model) {
    var choice = Map.of("message", Map.of("content", content), "finish_reason", finishReason);
    return Map.of("choices", List.of(choice), "model", model);
  }

  static Function<Arrival, Odd> reply(int status, Map<String, Object> fields, boolean billed) {
    return request -> {
      if (!billed) {
        return new Odd(status, fields, 0, 0);
      }
      int input = request.bytes() / 4 + 10;
      Map<String, Object> body = new HashMap<>(fields);
      body.put("usage", Map.of("prompt_tokens", input, "completion_tokens", 7));
      return new Odd(status, body, input, 7);
    };
  }

  static <T> T pick(RandomGenerator random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
