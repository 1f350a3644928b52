package dev.lanternfish.gateway.api;

import dev.lanternfish.core.model.AnswerShape;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Provider;
import dev.lanternfish.gateway.provider.Signature;
import dev.lanternfish.gateway.provider.TokenUsage;

/** Speaks the API that the model's gateway names. */
public final class ApiProvider implements Provider {
  private final Dialect dialect = new Dialect();

  @Override
  public Prompt prompt(Model model, Question question) {
    if (model.kind() == Model.Kind.TRANSCRIPTION) {
      return new TranscriptionPrompt(model, question);
    }
    if (!(question.shape() instanceof AnswerShape.Written shape)) {
      return new EmbeddingPrompt(model, question, dialect.vectorCoding(model));
    }
    ChatApi api =
        switch (model.gateway().api()) {
          case OPENAI -> new OpenAiChat(model, dialect);
          case ANTHROPIC -> new AnthropicMessages(model);
        };
    return new ChatPrompt(model, question, shape, dialect, api);
  }

  @Override
  public TokenUsage usage(
      Gateway.Api api, byte[] reply, long estimatedInput, long estimatedOutput) {
    return Refusal.usage(api, reply, estimatedInput, estimatedOutput);
  }

  @Override
  public Signature signature(Gateway.Api api, byte[] reply) {
    return switch (api) {
      case OPENAI -> OpenAiChat.signature(reply);
      case ANTHROPIC -> AnthropicMessages.signature(reply);
    };
  }

  @Override
  public boolean reserves(Gateway.Api api, String field) {
    return switch (api) {
      case OPENAI -> OpenAiChat.RESERVED.contains(field);
      case ANTHROPIC -> AnthropicMessages.RESERVED.contains(field);
    };
  }
}
