package dev.lanternfish.fakemodel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.anthropic.errors.AnthropicServiceException;
import com.anthropic.models.messages.CacheControlEphemeral;
import com.anthropic.models.messages.Message;
import com.anthropic.models.messages.MessageCreateParams;
import com.anthropic.models.messages.StopReason;
import com.anthropic.models.messages.TextBlockParam;
import com.anthropic.models.messages.Usage;
import com.google.common.primitives.Floats;
import com.openai.errors.RateLimitException;
import com.openai.models.chat.completions.ChatCompletion;
import com.openai.models.chat.completions.ChatCompletionContentPartText;
import com.openai.models.chat.completions.ChatCompletionCreateParams;
import com.openai.models.chat.completions.ChatCompletionCreateParams.PromptCacheOptions;
import com.openai.models.completions.CompletionUsage.PromptTokensDetails;
import com.openai.models.embeddings.EmbeddingCreateParams;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The providers' own SDKs write the requests, and check the replies against their types. */
class OfficialClientsTest extends OfficialClients {
  private static final String INSTRUCTION = "word".repeat(2000);

  public enum Topic {
    REFUND,
    LATE
  }

  public record Ticket(Topic topic, boolean urgent) {}

  private static final Ticket TICKET =
      new Ticket(Answers.to("abc").choice(List.of(Topic.values())), Answers.to("abc").yes(20));

  @Test
  void openAiGetsProseSchemasAndEmbeddings() {
    assertThat(complete(chat("abc")).choices().getFirst().message().content())
        .contains("Aba7816bf8f01cfea");
    assertThat(
            openAi
                .chat()
                .completions()
                .create(chat("abc").responseFormat(Ticket.class).build())
                .choices()
                .getFirst()
                .message()
                .content())
        .contains(TICKET);
    var embed = EmbeddingCreateParams.builder().model("quill").input("abc").build();
    assertThat(openAi.embeddings().create(embed).data().getFirst().embedding())
        .isEqualTo(Floats.asList(Answers.to("abc").embedding(16)));
  }

  @Test
  void openAisFlexTierIsSlowerAndHalfThePrice() {
    model.client().configure(Map.of("flex_delay", "300ms"));
    var flex = chat("abc").serviceTier(ChatCompletionCreateParams.ServiceTier.FLEX);
    assertThat(complete(chat("abc")).serviceTier()).contains(ChatCompletion.ServiceTier.DEFAULT);
    long start = System.nanoTime();
    assertThat(complete(flex).serviceTier()).contains(ChatCompletion.ServiceTier.FLEX);
    assertThat(System.nanoTime() - start).isGreaterThan(300_000_000);

    model.client().configure(Map.of("share_no_capacity", 1));
    assertThatThrownBy(() -> complete(flex))
        .isInstanceOfSatisfying(
            RateLimitException.class, e -> assertThat(e.code()).contains("resource_unavailable"));
    Map<String, Double> bill = model.client().stats().billByTier;
    assertThat(bill.get("flex")).isEqualTo(bill.get("standard") / 2);
  }

  @Test
  void openAisBreakpointIsWrittenAndThenRead() {
    model.client().configure(Map.of("implicit_cache", true));
    assertThat(afterBreakpoint("a").cacheWriteTokens()).contains(2000L);
    assertThat(afterBreakpoint("b").cachedTokens()).contains(2000L);
  }

  @Test
  void anthropicGetsProseSchemasAndStopReasons() {
    Message prose = anthropic.messages().create(message("abc").build());
    assertThat(prose.content().getFirst().asText().text()).isEqualTo("Aba7816bf8f01cfea");
    assertThat(
            anthropic
                .messages()
                .create(message("abc").outputConfig(Ticket.class).build())
                .content()
                .getFirst()
                .asText()
                .text())
        .isEqualTo(TICKET);
    assertThat(List.of("abc", "CUTOFFROW", "REFUSEDROW"))
        .map(text -> anthropic.messages().create(message(text).build()).stopReason().orElseThrow())
        .containsExactly(StopReason.END_TURN, StopReason.MAX_TOKENS, StopReason.REFUSAL);
  }

  @Test
  void anthropicsCacheIsCountedApartFromTheInput() {
    assertThat(afterCacheControl("a").cacheCreationInputTokens()).contains(2000L);
    Usage second = afterCacheControl("b");
    assertThat(second.cacheReadInputTokens()).contains(2000L);
    assertThat(second.inputTokens()).isOne();
    assertThat(model.client().stats().bill * 1e6)
        .isCloseTo(2000 * 0.1875 + 2000 * 0.015 + 2 * 0.15 + 10 * 0.60, within(1e-6));
  }

  @ParameterizedTest
  @CsvSource({
    "unauthorized, 401, authentication_error",
    "insufficient_quota, 402, billing_error",
    "monthly_cap, 429, rate_limit_error",
    "unavailable, 529, overloaded_error"
  })
  void anthropicKnowsTheErrors(String refusal, int status, String type) {
    model.client().configure(Map.of("fail_with", refusal));
    assertThatThrownBy(() -> anthropic.messages().create(message("abc").build()))
        .isInstanceOfSatisfying(
            AnthropicServiceException.class,
            e -> {
              assertThat(e.statusCode()).isEqualTo(status);
              assertThat(e.errorType().orElseThrow().validate()).hasToString(type);
            });
  }

  private PromptTokensDetails afterBreakpoint(String text) {
    var marked =
        ChatCompletionContentPartText.builder()
            .text(INSTRUCTION)
            .promptCacheBreakpoint(
                ChatCompletionContentPartText.PromptCacheBreakpoint.builder().build())
            .build();
    var request =
        ChatCompletionCreateParams.builder()
            .model("quill")
            .promptCacheOptions(
                PromptCacheOptions.builder().mode(PromptCacheOptions.Mode.EXPLICIT).build())
            .addSystemMessageOfArrayOfContentParts(List.of(marked))
            .addUserMessage(text);
    return complete(request).usage().orElseThrow().promptTokensDetails().orElseThrow();
  }

  private Usage afterCacheControl(String text) {
    var marked =
        TextBlockParam.builder()
            .text(INSTRUCTION)
            .cacheControl(CacheControlEphemeral.builder().build())
            .build();
    return anthropic
        .messages()
        .create(message(text).systemOfTextBlockParams(List.of(marked)).build())
        .usage();
  }

  private ChatCompletion complete(ChatCompletionCreateParams.Builder request) {
    return openAi.chat().completions().create(request.build());
  }

  private static ChatCompletionCreateParams.Builder chat(String text) {
    return ChatCompletionCreateParams.builder().model("quill").addUserMessage(text);
  }

  private static MessageCreateParams.Builder message(String text) {
    return MessageCreateParams.builder().model("quill").maxTokens(100).addUserMessage(text);
  }
}
