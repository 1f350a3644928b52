package dev.lanternfish.fakemodel;

import dev.lanternfish.core.model.Quota;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** How the service behaves. Each option is also a key of POST /config, with underscores. */
public final class Behavior {
  @Option(
      names = "--quota",
      description = "Requests admitted in any sliding second; 0 for no limit.")
  long quota = 15_000;

  @Option(names = "--requests-per-minute", description = "The same for any sliding minute.")
  long requestsPerMinute;

  @Option(names = "--tokens-per-minute", description = "Tokens admitted in any sliding minute.")
  long tokensPerMinute;

  @Option(
      names = "--output-tokens-per-minute",
      description = "The same for the tokens of answers alone.")
  long outputTokensPerMinute;

  @Option(
      names = "--token-counting",
      description = "What counts against that limit: ${COMPLETION-CANDIDATES}.")
  Quota.TokenCounting tokenCounting = Quota.TokenCounting.PROMPT_PLUS_CAP;

  @Option(
      names = "--prompt-density",
      description = "Prompt tokens for four bytes; Japanese has about 1.33.")
  double promptDensity = 1;

  @Option(names = "--max-in-flight", description = "Most requests open at once; 0 for no limit.")
  long maxInFlight;

  @Option(
      names = "--refused-count",
      arity = "0..1",
      description = "Refused requests use up the quota too.")
  boolean refusedCount;

  @Option(names = "--retry-after", description = "The Retry-After header of a 429; empty for none.")
  String retryAfter = "1";

  @Option(
      names = "--median",
      converter = DurationText.class,
      description = "Median latency, such as 300ms.")
  Duration median = Duration.ofMillis(300);

  @Option(names = "--sigma", description = "Spread of the log-normal latency.")
  double sigma = 0.4;

  @Option(
      names = "--per-output-token",
      converter = DurationText.class,
      description = "Latency added for each token of the answer.")
  Duration perOutputToken = Duration.ZERO;

  @Option(
      names = "--round-trip",
      converter = DurationText.class,
      description = "Delay of all that a new connection sends, answers to PINGs included.")
  Duration roundTrip = Duration.ZERO;

  @Option(
      names = "--answer-tokens",
      description = "Mean length of a text answer; 0 for the shortest.")
  int answerTokens;

  @Option(names = "--dimensions", description = "Numbers in an embedding.")
  int dimensions = Answers.DIMENSIONS;

  @Option(names = "--tail-share", description = "Share of requests that are slow.")
  double tailShare = 0.01;

  @Option(
      names = "--tail-min",
      converter = DurationText.class,
      description = "Least latency of a slow request.")
  Duration tailMin = Duration.ofSeconds(20);

  @Option(
      names = "--tail-max",
      converter = DurationText.class,
      description = "Greatest latency of a slow request.")
  Duration tailMax = Duration.ofSeconds(40);

  @Option(
      names = "--stalled",
      arity = "0..1",
      description = "Hold every reply until this is switched off.")
  boolean stalled;

  @Option(names = "--fail-with", description = "Refuse every request: ${COMPLETION-CANDIDATES}.")
  Refusal failWith = Refusal.NONE;

  @Option(
      names = "--share-429",
      description = "Share of requests refused although within the quota.")
  double share429;

  @Option(names = "--share-500", description = "Share that fail with status 500.")
  double share500;

  @Option(names = "--share-reset", description = "Share whose stream or connection is reset.")
  double shareReset;

  @Option(names = "--share-malformed", description = "Share answered with half of the JSON.")
  double shareMalformed;

  @Option(
      names = "--share-cut-off",
      description = "Share of chat answers that end with finish_reason length.")
  double shareCutOff;

  @Option(
      names = "--share-mixed-up",
      description = "Share of batched replies that repeat an index or id.")
  double shareMixedUp;

  @Option(
      names = "--reset-whole-conn",
      arity = "0..1",
      description = "On HTTP/2, reset the connection and not the stream.")
  boolean resetWholeConnection;

  @Option(
      names = "--refuse-streams",
      arity = "0..1",
      description = "On HTTP/2, reset with REFUSED_STREAM, which says that nothing was processed.")
  boolean refuseStreams;

  @Option(
      names = "--true-percent",
      description = "Percentage of inputs for which a yes/no answer is yes.")
  int truePercent = 20;

  @Option(
      names = "--labels-csv",
      description = "A file with the columns text and label, whose labels are given when offered.")
  String labelsCsv = "";

  @Option(
      names = "--embeddings-csv",
      description =
          "A file with the columns text and embedding, which has spaces between its numbers.")
  String embeddingsCsv = "";

  @Option(
      names = "--difficulty",
      description = "Above 0, labels follow from a text's words, the less so the higher it is.")
  double difficulty;

  @Option(
      names = "--share-swapped",
      description = "Share of packs in which two rows get each other's answers under valid ids.")
  double shareSwapped;

  @Option(
      names = "--share-parts-missing",
      description = "Share of a fused request's questions that its reply leaves out.")
  double sharePartsMissing;

  @Option(
      names = "--safe-pack-rows",
      description = "Packs of up to so many rows are never swapped.")
  int safePackRows = 1;

  @Option(
      names = "--served-model",
      description =
          "The model that embeddings and OpenAI's chat replies name, if not the one asked for.")
  String servedModel = "";

  @Option(names = "--batch-served-model", description = "The same for the chat replies in batches.")
  String batchServedModel = "";

  @Option(names = "--share-noise", description = "Share of labels drawn afresh for each request.")
  double shareNoise;

  @Option(names = "--share-drift", description = "Share of texts that always get the next label.")
  double shareDrift;

  @Option(
      names = "--shuffle-embeddings",
      arity = "0..1",
      description = "Return embeddings out of order.")
  boolean shuffleEmbeddings;

  @Option(
      names = "--float-embeddings",
      arity = "0..1",
      description = "Return numbers even when asked for base64.")
  boolean floatEmbeddings;

  @Option(names = "--max-embedding-inputs", description = "Most inputs in one embeddings request.")
  int maxEmbeddingInputs = 2048;

  @Option(names = "--context-tokens", description = "Longest input, in tokens.")
  int contextTokens = 128_000;

  @Option(
      names = "--cap-takes-context",
      arity = "0..1",
      description = "The output cap must fit in the context too.")
  boolean capTakesContext;

  @Option(names = "--omit-usage", arity = "0..1", description = "Leave usage out of replies.")
  boolean omitUsage;

  @Option(
      names = "--integer-error-codes",
      arity = "0..1",
      description = "Give error codes as integers, as vLLM does.")
  boolean integerErrorCodes;

  @Option(
      names = "--reject-parameter",
      description = "A request field to refuse as unsupported, such as max_tokens.")
  String rejectParameter = "";

  @Option(
      names = "--reject-media",
      description = "A pattern for the MIME types of attachments to refuse, such as image/.+")
  String rejectMedia = "";

  @Option(names = "--drop-media", arity = "0..1", description = "Answer about the text alone.")
  boolean dropMedia;

  @Option(names = "--free-media", arity = "0..1", description = "Count no attachment's tokens.")
  boolean freeMedia;

  @Option(names = "--api-key", description = "The bearer token to insist on.")
  String apiKey = "";

  @Option(
      names = "--oauth-client",
      description = "Insist instead on a token that /oauth/token gave to this id:secret.")
  String oauthClient = "";

  @Option(names = "--oauth-scope", description = "The scope that a request for a token must name.")
  String oauthScope = "";

  @Option(
      names = "--token-life",
      converter = DurationText.class,
      description = "How long a token is good for.")
  Duration tokenLife = Duration.ofHours(1);

  @Option(names = "--token-generation", description = "Change it to revoke all tokens.")
  int tokenGeneration;

  @Option(
      names = "--token-service-down",
      arity = "0..1",
      description = "Answer 503 to requests for a token.")
  boolean tokenServiceDown;

  @Option(names = "--input-price", description = "Price of a million input tokens.")
  double inputPrice = 0.15;

  @Option(names = "--output-price", description = "Price of a million output tokens.")
  double outputPrice = 0.60;

  @Option(
      names = "--cached-input-price",
      description = "Price of a million tokens read from the prompt cache.")
  double cachedInputPrice = 0.015;

  @Option(names = "--cache-write-price", description = "Price of a million tokens written to it.")
  double cacheWritePrice = 0.1875;

  @Option(
      names = "--min-cached-tokens",
      description = "The shortest start of a prompt that is cached.")
  int minCachedTokens = 1024;

  @Option(
      names = "--implicit-cache",
      arity = "0..1",
      description = "Cache each whole chat prompt unless told not to, as OpenAI's newer models do.")
  boolean implicitCache;

  @Option(
      names = "--cache-requests-per-minute",
      description =
          "The most requests with one start and prompt_cache_key that find it cached; 0 for all.")
  int cacheRequestsPerMinute;

  @Option(
      names = "--long-prompt-tokens",
      description = "A request with more input tokens costs five times as much; 0 for none.")
  long longPromptTokens;

  @Option(
      names = "--thinks",
      arity = "0..1",
      description = "Anthropic's replies use 300 tokens on a thought, unless thinking is disabled.")
  boolean thinks;

  @Option(
      names = "--batch-deployment",
      description =
          "As at Azure: the model that a batch's lines must name. Its endpoint then has no /v1, and its upload must expire.")
  String batchDeployment = "";

  @Option(
      names = "--file-pending",
      converter = DurationText.class,
      description = "How long an upload is pending, and makes no batch.")
  Duration filePending = Duration.ZERO;

  @Option(
      names = "--batch-discount",
      description = "The share that the flex tier or a batch takes off the price.")
  double batchDiscount = 0.5;

  @Option(names = "--no-batches", arity = "0..1", description = "Serve neither batch API.")
  boolean noBatches;

  @Option(names = "--no-flex", arity = "0..1", description = "Refuse the flex tier with a 400.")
  boolean noFlex;

  @Option(
      names = "--full-queue-refuses",
      arity = "0..1",
      description = "Answer 400 to a batch that finds no room, as Azure does.")
  boolean fullQueueRefuses;

  @Option(
      names = "--batch-median",
      converter = DurationText.class,
      description = "Median time that a batch takes.")
  Duration batchMedian = Duration.ofSeconds(2);

  @Option(names = "--batch-sigma", description = "Spread of that log-normal time.")
  double batchSigma = 0.5;

  @Option(names = "--batch-max-requests", description = "Most requests in a batch.")
  int batchMaxRequests = 50_000;

  @Option(
      names = "--batch-queue-tokens",
      description = "Most prompt tokens in open batches; 0 for no limit.")
  long batchQueueTokens;

  @Option(
      names = "--batch-stall-every",
      description = "One batch in so many runs until it is cancelled or expires; 0 for none.")
  int batchStallEvery;

  @Option(
      names = "--batch-expiry",
      converter = DurationText.class,
      description = "When an unfinished batch expires.")
  Duration batchExpiry = Duration.ofDays(1);

  @Option(
      names = "--batch-cancel-delay",
      converter = DurationText.class,
      description = "How long a cancel takes.")
  Duration batchCancelDelay = Duration.ofMillis(200);

  @Option(
      names = "--batch-list-lag",
      converter = DurationText.class,
      description = "How long a new batch is missing from the list.")
  Duration batchListLag = Duration.ZERO;

  @Option(
      names = "--share-done-at-cancel",
      description = "Share of its lines that a cancelled or expired batch has answered.")
  double shareDoneAtCancel;

  @Option(
      names = "--share-creations-lost",
      description = "Share of uploads and creations that succeed, but whose reply is lost.")
  double shareCreationsLost;

  @Option(names = "--share-lines-failed", description = "Share of lines that fail unbilled.")
  double shareLinesFailed;

  @Option(names = "--share-lines-missing", description = "Share of lines left out of the results.")
  double shareLinesMissing;

  @Option(
      names = "--share-lines-repeated",
      description = "Share of lines that are in the results twice.")
  double shareLinesRepeated;

  @Option(
      names = "--flex-delay",
      converter = DurationText.class,
      description = "Median latency added in the flex tier.")
  Duration flexDelay = Duration.ofSeconds(2);

  @Option(
      names = "--share-no-capacity",
      description = "Share of flex requests that get an unbilled 429.")
  double shareNoCapacity;

  @Option(
      names = "--share-flex-ignored",
      description = "Share of flex requests served and billed as standard.")
  double shareFlexIgnored;

  @Option(
      names = "--max-resets",
      description =
          "Close an HTTP/2 connection that resets more streams in 30 s, as Netty does at 200.")
  int maxResets;

  @Option(names = "--max-streams", description = "Streams at once on a new HTTP/2 connection.")
  int maxStreams = 100_000;

  @Option(
      names = "--requests-per-connection",
      description = "Retire a connection after this many; 0 for never.")
  int requestsPerConnection;

  @Option(
      names = "--idle-timeout",
      converter = DurationText.class,
      description = "Close a new HTTP/1.1 connection once idle this long; 0 for never.")
  Duration idleTimeout = Duration.ZERO;

  /**
   * A copy with some options changed.
   *
   * @throws IllegalArgumentException naming the key or value that is wrong
   */
  public Behavior with(Map<String, ?> changes) {
    Map<String, Object> values = new LinkedHashMap<>(describe());
    values.putAll(changes);
    Behavior changed = new Behavior();
    try {
      new CommandLine(changed)
          .setCaseInsensitiveEnumValuesAllowed(true)
          .setExpandAtFiles(false)
          .parseArgs(
              values.entrySet().stream()
                  .map(entry -> "--" + entry.getKey().replace('_', '-') + "=" + entry.getValue())
                  .toArray(String[]::new));
    } catch (CommandLine.ParameterException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    changed.describe().forEach(Behavior::checkRange);
    return changed;
  }

  Map<String, Object> describe() {
    Map<String, Object> values = new TreeMap<>();
    for (OptionSpec option : CommandSpec.forAnnotatedObject(this).options()) {
      Object value = option.getValue();
      values.put(
          option.longestName().substring(2).replace('-', '_'),
          value instanceof Duration duration ? duration.toNanos() / 1e9 : value);
    }
    return values;
  }

  private static void checkRange(String key, @Nullable Object value) {
    if (value instanceof Number number && !(number.doubleValue() >= 0)) {
      throw new IllegalArgumentException(key + " must not be negative");
    }
    if (value instanceof Double share && key.contains("share") && share > 1) {
      throw new IllegalArgumentException(key + " must be between 0 and 1");
    }
  }

  /** Reads "300ms", "20s" or a number of seconds. */
  static final class DurationText implements CommandLine.ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      double nanosEach = text.endsWith("ms") ? 1e6 : 1e9;
      return Duration.ofNanos(
          Math.round(Double.parseDouble(text.replaceFirst("m?s$", "")) * nanosEach));
    }
  }
}
