package dev.lanternfish.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.gateway.http.Reply;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A reply for each of the known wordings, and some that only look like one. */
class PhrasesTest extends ProviderFixture {
  /** A status, a code, a message, and words of what they mean to a request for a label. */
  private static final String ERRORS =
      """
      400 | context_length_exceeded | | too long for the model
      400 | | This model's maximum context length is 8192 tokens | too long for the model
      400 | | Invalid input[0]: maximum input length is 8192 tokens. | too long for the model
      400 | | Input length 9 exceeds the maximum allowed input length of 8 tokens. | too long for the model
      400 | max_tokens_per_request | Requested 319487 tokens, max 300000 | too long for the model
      400 | string_above_max_length | | too long for the model
      400 | | Your input exceeds the context window of this model | too long for the model
      400 | exceed_context_size_error | | too long for the model
      400 | | The input is longer than the model's context length | too long for the model
      400 | | The prompt (length 9) is longer than the maximum model length of 8. | too long for the model
      400 | | The maximum prompt length is 131072 but the request has more | too long for the model
      400 | | Please reduce the length of the messages or completion | too long for the model
      400 | | Current length is 9 while limit is 8 | too long for the model
      400 | | Input tokens exceed the configured limit of 8 | too long for the model
      400 | | prompt is too long: 213462 tokens > 200000 maximum | too long for the model
      500 | | input (9000 tokens) is too large to process | too long for the model
      400 | 400 | The input token count (9) exceeds the maximum number of tokens allowed (8). | too long for the model
      422 | | `inputs` tokens + `max_new_tokens` must be <= 8192 | too long for the model
      422 | | inputs must have less than 512 tokens. Given: 516 | too long for the model
      400 | | Input length 9 exceeds maximum allowed token size 8 | too long for the model
      400 | input_too_large | | too long for the model
      400 | | audio duration 1600.0 seconds is longer than 1500 seconds | too long for the model
      400 | | image exceeds 5 MB maximum | too long for the model
      400 | | A maximum of 100 PDF pages may be provided. | too long for the model
      500 | | Context size has been exceeded. | mayBeCrowded=true
      400 | content_filter | | FILTERED
      400 | content_policy_violation | | FILTERED
      400 | | The response was filtered due to the prompt | FILTERED
      400 | invalid_prompt | | FILTERED
      400 | content_filter_error | The filter is not available | Unexplained
      400 | 3210 | Too many inputs in request | TooManyInputs
      400 | | at most 100 requests can be in one batch | most=100
      422 | | batch size 40 > maximum allowed batch size 32 | most=32
      500 | | Too many tokens, please wait before trying again. | overloaded=true
      400 | | Too many tokens, please wait before trying again. | overloaded=true
      429 | insufficient_quota | Quota exceeded, see error-code#token-limit | Throttled
      429 | rate_limit_exceeded | Request too large: Limit 30000, Requested 31538. | Oversized
      429 | rate_limit_exceeded | Request too large: Limit 30000, Requested 1538. | Throttled
      429 | insufficient_quota | You exceeded your current quota | unpaid=true
      422 | budget_exceeded | | unpaid=true
      400 | credit_balance_too_low | | unpaid=true
      400 | billing_error | | unpaid=true
      429 | enforced_spend_limit_reached | | unpaid=true
      400 | | Your credit balance is too low | unpaid=true
      400 | | Bad input: your credit balance is too low | Unexplained
      400 | | You have reached your specified API usage limits | unpaid=true
      429 | 1113 | Insufficient balance or no resource package. | unpaid=true
      429 | | 余额不足或无可用资源包 | unpaid=true
      429 | | No deployments available - crossed budget | unpaid=true
      429 | | Your project has exceeded its monthly spending cap. | unpaid=true
      400 | 400 | API key not valid. | refused the API key
      429 | | No deployments available, cooldown_list=[litellm.AuthenticationError] | refused the API key
      429 | | No deployments available, Try again in 60 seconds. | Throttled
      400 | unknown_parameter | | does not support the request
      400 | model_not_found | | does not support the request
      400 | unsupported_parameter | max_tokens is not supported with this model | Reworded
      400 | | Invalid schema for response_format | Reworded
      400 | | output_config.format is not supported | Reworded
      400 | | schema_enforcement_failed | OFF_SCHEMA
      400 | | Unknown field: cache_control | Unexplained
      400 | | Invalid service_tier | Unexplained
      400 | | Unknown name store: Cannot find field. | Reworded
      400 | | encoding_format is not supported | Unexplained
      400 | | System role not supported | system_message
      """;

  /** A finish reason, and what becomes of the prose that it ends. */
  private static final String ENDINGS =
      """
      stop | Late.
      end_turn | Late.
      eos | Late.
      length | CUT_OFF
      MAX_TOKENS | CUT_OFF
      repetition | CUT_OFF
      model_length | CUT_OFF
      pause_turn | CUT_OFF
      OTHER | CUT_OFF
      content_filter | FILTERED
      SAFETY | FILTERED
      guardrail_intervened | FILTERED
      refusal | REFUSED
      tool_calls | OFF_SCHEMA
      schema_enforcement_failed | OFF_SCHEMA
      error_finish | Transient
      abort | Transient
      insufficient_system_resource | Transient
      token_limit_exceeded | Unusable
      blocked_upstream | Unusable
      """;

  static Stream<Arguments> errors() {
    return rows(ERRORS).map(row -> Arguments.of(row.toArray()));
  }

  static Stream<Arguments> endings() {
    return rows(ENDINGS).map(row -> Arguments.of(row.toArray()));
  }

  private static Stream<List<String>> rows(String table) {
    return table.lines().map(Splitter.on('|').trimResults()::splitToList);
  }

  @ParameterizedTest
  @MethodSource("errors")
  void anErrorMeansWhatItsWordsSay(int status, String code, String message, String meaning) {
    byte[] body = Json.write(Map.of("error", Map.of("code", code, "message", message)));
    Prompt.Decoder decoder = prompt(ModelFunction.CLASSIFY, "a", "b").encode(ONE, 9).decoder();
    assertThat(decoder.decode(new Reply(status, Duration.ZERO, false, body)))
        .asString()
        .contains(meaning);
  }

  @ParameterizedTest
  @MethodSource("endings")
  void aFinishReasonMeansWhatItSays(String reason, String meaning) {
    Prompt summarize = prompt(ModelFunction.SUMMARIZE);
    String body = "{'choices':[{'message':{'content':'Late.'},'finish_reason':'%s'}]}";
    Outcome outcome = read(summarize, ONE, 200, body.formatted(reason));
    assertThat(
            outcome instanceof Outcome.Answered
                ? values(summarize, outcome).getFirst()
                : outcome.getClass().getSimpleName())
        .isEqualTo(meaning);
  }

  @Test
  void everyPhraseHasAReplyHere() {
    List<String> errors = rows(ERRORS).flatMap(row -> row.subList(1, 3).stream()).toList();
    List<String> endings = rows(ENDINGS).map(List::getFirst).toList();
    assertThat(Phrases.TABLE)
        .allMatch(
            phrase ->
                (phrase.meaning().name().endsWith("_END") ? endings : errors)
                    .stream().anyMatch(phrase::isIn));
  }
}
