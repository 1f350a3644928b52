package dev.lanternfish.gateway.api;

import static dev.lanternfish.gateway.api.Phrases.Meaning.BAD_KEY;
import static dev.lanternfish.gateway.api.Phrases.Meaning.BROKEN_END;
import static dev.lanternfish.gateway.api.Phrases.Meaning.CACHE_MARKS;
import static dev.lanternfish.gateway.api.Phrases.Meaning.CAP_FIELD;
import static dev.lanternfish.gateway.api.Phrases.Meaning.CROWDED;
import static dev.lanternfish.gateway.api.Phrases.Meaning.CUT_END;
import static dev.lanternfish.gateway.api.Phrases.Meaning.EARLY_END;
import static dev.lanternfish.gateway.api.Phrases.Meaning.ENCODING;
import static dev.lanternfish.gateway.api.Phrases.Meaning.FILTERED;
import static dev.lanternfish.gateway.api.Phrases.Meaning.FILTERED_END;
import static dev.lanternfish.gateway.api.Phrases.Meaning.FLEX_TIER;
import static dev.lanternfish.gateway.api.Phrases.Meaning.NO_CREDIT_CODE;
import static dev.lanternfish.gateway.api.Phrases.Meaning.OVERSIZED;
import static dev.lanternfish.gateway.api.Phrases.Meaning.RATE_LIMIT;
import static dev.lanternfish.gateway.api.Phrases.Meaning.REFUSED_END;
import static dev.lanternfish.gateway.api.Phrases.Meaning.SCHEMA;
import static dev.lanternfish.gateway.api.Phrases.Meaning.SCHEMA_END;
import static dev.lanternfish.gateway.api.Phrases.Meaning.SPENT_LIMIT;
import static dev.lanternfish.gateway.api.Phrases.Meaning.STORE_FIELD;
import static dev.lanternfish.gateway.api.Phrases.Meaning.SYSTEM_MESSAGE;
import static dev.lanternfish.gateway.api.Phrases.Meaning.TOOL_END;
import static dev.lanternfish.gateway.api.Phrases.Meaning.TOO_LONG;
import static dev.lanternfish.gateway.api.Phrases.Meaning.TOO_MANY_INPUTS;
import static dev.lanternfish.gateway.api.Phrases.Meaning.UNPAID_REQUEST;
import static dev.lanternfish.gateway.api.Phrases.Meaning.WHOLE_END;
import static dev.lanternfish.gateway.api.Phrases.Meaning.WRONG_FOR_ALL;

import java.util.List;
import java.util.regex.Pattern;

/**
 * All that is known of providers' wordings, in errors and in finish reasons. A wording that is not
 * here is judged by experiment, which costs tries and fails no good row. So a phrase that fails a
 * row must be exact: "too many tokens" is also how Bedrock words a rate limit.
 *
 * <p>Sources are GitHub's issues and files, and web pages. No provider was called. {@code
 * PhrasesTest} has a reply for each row.
 */
final class Phrases {
  enum Meaning {
    // In an error's code or message.
    TOO_LONG,
    /** The open requests have filled one context together. */
    CROWDED,
    FILTERED,
    TOO_MANY_INPUTS,
    /** It passes, whatever the status and the code say. */
    RATE_LIMIT,
    /** In a 429: the request alone may be over a limit on tokens. */
    OVERSIZED,
    /** In the code alone. */
    NO_CREDIT_CODE,
    /** At the start of a 400's message, since that may go on to quote the row. */
    UNPAID_REQUEST,
    /** In a 429: waiting will not help. */
    SPENT_LIMIT,
    BAD_KEY,
    WRONG_FOR_ALL,

    // The part of a request that an error is about.
    CAP_FIELD,
    SCHEMA,
    CACHE_MARKS,
    FLEX_TIER,
    STORE_FIELD,
    ENCODING,
    SYSTEM_MESSAGE,

    // In a finish reason.
    WHOLE_END,
    CUT_END,
    /** The model stopped early for this input, and not for want of room. */
    EARLY_END,
    FILTERED_END,
    REFUSED_END,
    TOOL_END,
    SCHEMA_END,
    BROKEN_END;

    boolean isIn(String words) {
      return TABLE.stream().anyMatch(phrase -> phrase.meaning() == this && phrase.isIn(words));
    }
  }

  record Phrase(Meaning meaning, Pattern pattern, String source) {
    boolean isIn(String words) {
      return pattern.matcher(words).find();
    }
  }

  private static final String OPENAI = "openai/openai-openapi openapi.json";
  private static final String ANTHROPIC = "anthropics/skills skills/claude-api/shared/";

  private static final String GEMINI = "googleapis/python-genai google/genai/types.py";

  /** These two are second-hand: they list the wordings of several providers. */
  private static final String LITELLM = "BerriAI/litellm exception_mapping_utils.py";

  private static final String PI = "badlogic/pi-mono packages/ai/src/utils/overflow.ts";

  /** No source for the phrase has been found again. */
  private static final String UNCONFIRMED = "unconfirmed";

  static final List<Phrase> TABLE =
      List.of(
          row(TOO_LONG, "context_length_exceeded", "Ice-Hazymoon/openai-scf-proxy#25"),
          row(TOO_LONG, "maximum context (length|limit)", "sbintuitions/JMTEB#15"),
          row(TOO_LONG, "maximum input length is \\d", "vcmf/dim0#143"),
          row(TOO_LONG, "maximum allowed input length", "NousResearch/hermes-agent#70394"),
          row(TOO_LONG, "max_tokens_per_request", "ridgesai/ridges-old#75"),
          row(TOO_LONG, "string_above_max_length", LITELLM),
          row(TOO_LONG, "exceeds? (the )?(available )?context (size|window|limit|length)", PI),
          row(TOO_LONG, "exceed_context_size", "ggml-org/llama.cpp server-common.cpp"),
          row(TOO_LONG, "(greater|longer) than the (model's )?context length", LITELLM),
          row(TOO_LONG, "longer than the maximum model length", "xorbitsai/inference#3785"),
          row(TOO_LONG, "maximum prompt length is \\d", PI),
          row(TOO_LONG, "reduce the length of the messages", PI),
          row(TOO_LONG, "current length is \\d+ while limit is", LITELLM),
          row(TOO_LONG, "input tokens exceed the configured limit", LITELLM),
          row(TOO_LONG, "(prompt|input) is too long", ANTHROPIC + "error-codes.md"),
          row(TOO_LONG, "input( \\(\\d+ tokens\\))? is too large", "ggml-org/llama.cpp#11105"),
          row(
              TOO_LONG,
              "exceeds the maximum number of tokens allowed",
              "google-gemini/gemini-cli#6678"),
          row(TOO_LONG, "tokens \\+ `?max_new_tokens`? must be", "huggingface/tgi-gaudi#146"),
          row(TOO_LONG, "inputs`? must have less than \\d+ tokens", "letta-ai/letta#1453"),
          row(
              TOO_LONG,
              "input length .{0,20}exceeds maximum allowed token",
              "run-llama/llama_index#15180"),
          row(TOO_LONG, "input_too_large", "hanfour/pm-workspace-kit, release v0.28.1"),
          row(
              TOO_LONG,
              "audio duration .{0,40}is longer than",
              "community.openai.com/t/1306684, second-hand"),
          row(TOO_LONG, "image (dimensions )?exceeds? (\\d|max)", "anthropics/claude-code#10612"),
          row(TOO_LONG, "maximum of \\d+ pdf pages", "anthropics/claude-code#5707"),
          row(CROWDED, "context size has been exceeded", "llama.cpp's server, as seen in bug G3"),
          row(FILTERED, "content_filter\\b", "docs.litellm.ai/docs/errors/azure/content-filter"),
          row(FILTERED, "content_policy_violation|content_filter_policy", LITELLM),
          row(FILTERED, "was filtered due to the prompt", LITELLM),
          row(FILTERED, "invalid_prompt|violating our usage policy", LITELLM),
          row(TOO_MANY_INPUTS, "too many inputs", "raphaelmansuy/edgequake-llm#74"),
          row(TOO_MANY_INPUTS, "in one batch", "vercel/ai#16101"),
          row(TOO_MANY_INPUTS, "maximum allowed batch size", UNCONFIRMED),
          row(RATE_LIMIT, "too many tokens, please wait", "RooCodeInc/Roo-Code#5050"),
          row(RATE_LIMIT, "error-code#token-limit", "can1357/oh-my-pi#8476"),
          row(OVERSIZED, "request too large", "TheR1D/shell_gpt#653"),
          row(
              NO_CREDIT_CODE,
              "insufficient_quota",
              "openai/openai-cookbook How_to_handle_rate_limits.ipynb"),
          row(
              NO_CREDIT_CODE,
              "budget_exceeded",
              "docs.litellm.ai/docs/proxy/budget_exceeded_errors"),
          row(NO_CREDIT_CODE, "credit_balance", "anthropics/claude-code#54839"),
          row(NO_CREDIT_CODE, "billing_(error|hard_limit)", ANTHROPIC + "error-codes.md"),
          row(NO_CREDIT_CODE, "(spend|usage)_limit", ANTHROPIC + "error-codes.md"),
          row(UNPAID_REQUEST, "^your credit balance is too low", "anthropics/claude-code#4684"),
          row(UNPAID_REQUEST, "^you have reached your specified [\\w ]*usage limit", UNCONFIRMED),
          row(SPENT_LIMIT, "insufficient balance", "anthropics/claude-code#9201"),
          row(SPENT_LIMIT, "余额不足", "continuedev/continue#11823"),
          row(
              SPENT_LIMIT,
              "(crossed|exceeded)[a-z ]{0,20}budget|budget[a-z ]{0,20}exceeded",
              UNCONFIRMED),
          row(SPENT_LIMIT, "spend(ing)? (cap|limit)|monthly (api )?usage", UNCONFIRMED),
          row(BAD_KEY, "api_key_invalid|api key not valid", "cequence-io/openai-scala-client#109"),
          row(
              BAD_KEY,
              "no (healthy )?deployments? available.*authenticationerror",
              "BerriAI/litellm#2493 and #5764"),
          row(
              WRONG_FOR_ALL,
              "unsupported[_ ](parameter|value)|unknown_parameter",
              "tailcallhq/forgecode#1081"),
          row(WRONG_FOR_ALL, "model_not_found|invalid model", LITELLM),
          row(
              CAP_FIELD,
              "unsupported.*max_tokens|max_tokens.*(not |un)supported",
              "tailcallhq/forgecode#1081"),
          row(SCHEMA, "response[_ ]format|schema|grammar", OPENAI),
          row(SCHEMA, "output_config\\.format|output format", ANTHROPIC + "tool-use-concepts.md"),
          row(CACHE_MARKS, "prompt_cache|cache_control|prompt caching", OPENAI),
          row(FLEX_TIER, "service_tier", OPENAI),
          row(
              STORE_FIELD,
              "\\bstore\\b",
              "earendil-works/pi#4891, huggingface/huggingface.js#2268"),
          row(ENCODING, "encoding_format|base64", OPENAI),
          row(
              SYSTEM_MESSAGE,
              "system.{0,3}(role|message|prompt|instruction)|role.*system|developer instr",
              UNCONFIRMED),
          row(WHOLE_END, "^stop$", OPENAI),
          row(WHOLE_END, "^(end_turn|stop_sequence)$", ANTHROPIC),
          row(
              WHOLE_END,
              "^(finish_reason_stop|stopped|eos(_token)?|end|completed?|finished|done|normal|success)$",
              UNCONFIRMED),
          row(CUT_END, "^length$", OPENAI),
          row(CUT_END, "^(max_tokens|model_context_window_exceeded)$", ANTHROPIC),
          row(CUT_END, "^repetition$", "vllm-project/vllm vllm/v1/engine/__init__.py"),
          row(
              CUT_END,
              "^((model|finish_reason)_length|max_(output|new)_tokens|token_limit)$",
              UNCONFIRMED),
          row(EARLY_END, "^pause_turn$", ANTHROPIC),
          row(EARLY_END, "^(other|language)$", GEMINI),
          row(FILTERED_END, "^content_filter(ed)?\\b", OPENAI),
          row(
              FILTERED_END,
              "^((image_)?(safety|recitation|prohibited_content)|blocklist|spii)$",
              GEMINI),
          row(
              FILTERED_END,
              "^(guardrail_intervened|model_armor|sensitive|error_toxic)$",
              UNCONFIRMED),
          row(REFUSED_END, "^refusal$", ANTHROPIC),
          row(TOOL_END, "^(tool_calls?|function_call|tool_use)$", OPENAI),
          row(SCHEMA_END, "schema_enforcement_failed", ANTHROPIC + "tool-use-concepts.md"),
          row(BROKEN_END, "error", "ranxianglei/billion-context-pi#169"),
          row(BROKEN_END, "abort", "vllm-project/vllm vllm/v1/engine/__init__.py"),
          row(BROKEN_END, "cancel|fail|time_?out|insufficient|malformed|interrupt", UNCONFIRMED));

  private Phrases() {}

  private static Phrase row(Meaning meaning, String pattern, String source) {
    return new Phrase(meaning, Pattern.compile(pattern, Pattern.CASE_INSENSITIVE), source);
  }
}
