package dev.lanternfish.gateway.openai;

import dev.lanternfish.core.model.AnswerShape;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Provider;
import java.util.Set;

/** The OpenAI-compatible API: chat completions and embeddings. */
public final class OpenAiProvider implements Provider {
  private static final Set<String> RESERVED =
      Set.of(
          "model",
          "messages",
          "input",
          "temperature",
          "max_tokens",
          "max_completion_tokens",
          "response_format",
          "encoding_format",
          "stream",
          "n");

  private final Dialect dialect = new Dialect();

  @Override
  public Prompt prompt(Model model, Question question) {
    return question.shape() instanceof AnswerShape.Written shape
        ? new ChatPrompt(model, question, shape, dialect)
        : new EmbeddingPrompt(model, question, dialect);
  }

  @Override
  public boolean reserves(String field) {
    return RESERVED.contains(field);
  }
}
