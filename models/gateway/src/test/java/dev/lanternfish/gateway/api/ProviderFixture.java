package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.gateway.http.Reply;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Makes prompts and reads replies to them. JSON is written with single quotes here. */
abstract class ProviderFixture {
  static final List<byte[]> ONE = texts("a");
  static final List<byte[]> TWO = texts("a", "b");

  static Outcome answer(Prompt prompt, List<byte[]> texts, String content) {
    var choice = Map.of("message", Map.of("content", json(content)), "finish_reason", "stop");
    byte[] body = Json.write(Map.of("choices", List.of(choice)));
    return prompt.encode(texts, 1000).decoder().decode(new Reply(200, Duration.ZERO, false, body));
  }

  static Outcome read(Prompt prompt, List<byte[]> texts, int status, String body) {
    return prompt.encode(texts, 1000).decoder().decode(reply(status, body));
  }

  static Reply reply(int status, String body) {
    return new Reply(status, Duration.ZERO, false, json(body).getBytes(UTF_8));
  }

  static List<Object> values(Prompt prompt, Outcome outcome) {
    return ((Outcome.Answered) outcome)
        .results().stream()
            .map(
                result ->
                    switch (result) {
                      case Result.Value value -> prompt.question().shape().decode(value.bytes());
                      case Result.Failure failure -> (Object) failure.reason().name();
                    })
            .toList();
  }

  static String json(String singleQuoted) {
    return singleQuoted.replace('\'', '"');
  }

  static List<byte[]> texts(String... texts) {
    return Stream.of(texts).map(text -> text.getBytes(UTF_8)).toList();
  }

  static Prompt prompt(ModelFunction function, String... options) {
    return prompt(function.question(options.length == 0 ? List.of() : List.of(List.of(options))));
  }

  static Prompt prompt(Question question) {
    Gateway gateway =
        new Gateway(
            "main",
            URI.create("http://127.0.0.1/v1"),
            new Quota(0, 0, 0, 0),
            null,
            Duration.ofSeconds(1),
            Gateway.Http.AUTO);
    Model model =
        new Model(
            "m",
            gateway,
            question.function().modelKind(),
            "quill",
            0,
            0,
            0,
            0,
            1,
            Duration.ZERO,
            0);
    return new ApiProvider().prompt(model, question);
  }
}
