package dev.lanternfish.calls.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Strings;
import dev.lanternfish.calls.send.Transmitter;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.attachment.MediaType;
import dev.lanternfish.core.attachment.Medium;
import dev.lanternfish.fakemodel.Media;
import dev.lanternfish.gateway.http.Exchange;
import dev.lanternfish.gateway.http.GatewayClient;
import dev.lanternfish.gateway.http.Post;
import dev.lanternfish.gateway.http.Reply;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A gateway that reads and writes the real API, and keeps its own books. A text that starts with a
 * word of {@link #BAD_WORDS} always fails in that way.
 */
final class Service {
  static final List<String> BAD_WORDS =
      List.of("REFUSED", "CUTOFF", "LONG", "HTTP400", "HTTP403", "HTTP500", "HANGUP");

  /** In place of a status: the gateway closes the connection. */
  static final int HANG_UP = 0;

  /** A reply in any shape, and the tokens that it bills. */
  record Odd(int status, Object body, long inputTokens, long outputTokens) {}

  /** One request, as the gateway saw it. */
  static final class Arrival {
    final String worker;
    final List<String> texts;
    final int cap;
    final long at;
    String instruction = "";
    boolean forbidsStoring;
    String cacheKey = "";
    List<Media> media = List.of();
    long inputTokens;
    long outputTokens;
    int status = 200;

    /** When its sender read the reply, if it did. */
    long readAt = Long.MAX_VALUE;

    Arrival(String worker, List<String> texts, int cap, long at) {
      this.worker = worker;
      this.texts = texts;
      this.cap = cap;
      this.at = at;
    }

    @Override
    public String toString() {
      return status + " at " + at / 1_000_000;
    }

    boolean isProbe() {
      return texts.getFirst().matches("Reply with OK\\. #\\p{XDigit}{10}.*");
    }

    boolean isProbeOfSight() {
      return texts.getFirst().startsWith("Which six digits");
    }

    int bytes() {
      return texts.stream().mapToInt(String::length).sum();
    }

    boolean wasRead() {
      return readAt != Long.MAX_VALUE;
    }
  }

  final List<Arrival> arrivals = new ArrayList<>();
  final Set<String> staleWorkers = new HashSet<>();
  double medianSeconds = 0.3;
  double spread = 0.35;
  double tailShare;
  double failShare;
  int failStatus = 500;
  Duration retryAfter = Duration.ZERO;
  String refusalWords = "Not today.";

  /** The status of a request that nothing else fails. */
  ToIntFunction<Arrival> rule = _ -> 200;

  /** The share of answers that have no content and no finish reason. */
  double blankShare;

  /** The seconds that a reply takes beyond its usual time. */
  ToIntFunction<Arrival> slowdown = _ -> 0;

  /** What the model writes before each answer. */
  String thought = "";

  /** What it writes about a single text, if not its usual answer. */
  Function<Arrival, @Nullable String> writes = _ -> null;

  /** The attachments that do not reach the model. */
  Set<Medium> drops = Set.of();

  /** What it adds to the input tokens of each reply. */
  int extraTokens;

  boolean reportsUsage = true;

  /** What it adds to each answer to a single text, so that later answers can differ. */
  String suffix = "";

  /** Whether it refuses every other text at its first request, and answers any later one. */
  boolean refusesAtFirst;

  /** Whether it refuses every request, in a reply that it bills. */
  boolean refusesAll;

  /** Which other requests it refuses in that way. */
  Predicate<Arrival> refuses = _ -> false;

  boolean neverRepeats;

  /** So many of a pack's first rows get each other's answers. */
  int swappedRows;

  /** The share that fail with a 500 when their answer is due, however long that took. */
  double lateFailShare;

  boolean unreachable;
  boolean cutsEveryAnswer;
  int mostInputs = Integer.MAX_VALUE;
  int mostBytes = Integer.MAX_VALUE;
  int dimensions = 4;
  String servedBy = "quill-1";

  /** The name in a chat reply, given the one that was asked for. */
  UnaryOperator<String> signs = UnaryOperator.identity();

  /** It reads so many tokens of each text, and says nothing of the rest. */
  long contextTokens = Long.MAX_VALUE;

  /** How a server counts the start that a text shares with any earlier one. */
  enum CachedStart {
    NOT_CACHED,
    /** As part of the input, and again as cached. */
    INCLUDED,
    /** Only as cached. */
    APART,
    OMITTED
  }

  CachedStart cachedStart = CachedStart.NOT_CACHED;

  /** The input tokens that every reply reports, if it does not really count. */
  @Nullable Integer constantCount;

  /** What it sends in place of its usual reply, if anything. */
  Function<Arrival, @Nullable Odd> oddly = _ -> null;

  ToDoubleFunction<String> tokensPerByte = _ -> 0.25;
  ToIntFunction<String> answerTokens = _ -> 5;
  int open;
  int mostOpen;

  /** A planted bug: a reply goes to the request that came before. */
  boolean mixesUpReplies;

  private final Timeline time;

  Service(Timeline time) {
    this.time = time;
  }

  static boolean isBad(String text) {
    return text.startsWith("HTTP") || BAD_WORDS.stream().anyMatch(text::startsWith);
  }

  static String answerTo(String text) {
    return "answer " + text.hashCode();
  }

  static float firstNumberFor(String text) {
    return 1 + Math.floorMod(text.hashCode(), 1_000_000);
  }

  long requestsFor(String text) {
    return arrivals.stream().filter(arrival -> arrival.texts.contains(text)).count();
  }

  Transmitter connect(String worker, Loop loop) {
    return new Client(worker, loop);
  }

  private int statusOf(Arrival arrival) {
    if (staleWorkers.contains(arrival.worker)) {
      return 401;
    }
    if (time.random.nextDouble() < failShare) {
      return failStatus;
    }
    for (String text : arrival.texts) {
      if (text.length() > mostBytes) {
        return 413;
      } else if (text.startsWith("HTTP")) {
        return Integer.parseInt(text.substring(4, 7));
      } else if (text.startsWith("LONG") || text.startsWith("HANGUP")) {
        return text.startsWith("LONG") ? 413 : HANG_UP;
      }
    }
    return arrival.texts.size() > mostInputs ? 400 : rule.applyAsInt(arrival);
  }

  private static List<String> textsOf(JsonNode request) {
    if (request.has("input")) {
      return request.get("input").valueStream().map(JsonNode::asText).toList();
    }
    return fieldOfRows(request, "text");
  }

  /** A request that is not packed has only its text. */
  private static List<String> fieldOfRows(JsonNode request, String field) {
    JsonNode content = request.get("messages").findValues("content").getLast();
    String text = content.isArray() ? content.findValue("text").asText() : content.asText();
    return text.startsWith("{\"rows\"")
        ? Json.read(text.getBytes(UTF_8), JsonNode.class).findValuesAsText(field)
        : List.of(text);
  }

  private static List<Media> mediaOf(JsonNode request) {
    return Stream.of("url", "file_data", "data")
        .flatMap(field -> request.findValuesAsText(field).stream())
        .map(data -> Base64.getDecoder().decode(data.substring(data.indexOf(',') + 1)))
        .map(file -> new Media(MediaType.of(file).orElseThrow(), file))
        .toList();
  }

  private String answerAbout(Arrival arrival, String asked) {
    return arrival.media.stream()
        .filter(media -> !drops.contains(media.type().medium()))
        .flatMap(media -> media.digits().stream())
        .findAny()
        .or(() -> Optional.ofNullable(writes.apply(arrival)))
        .orElse(answerTo(asked));
  }

  private Map<String, Object> embeddings(Arrival arrival) {
    List<Object> data = new ArrayList<>();
    for (String text : arrival.texts) {
      ByteBuffer vector = ByteBuffer.allocate(4 * dimensions).order(ByteOrder.LITTLE_ENDIAN);
      vector.putFloat(isBad(text) ? Float.NaN : firstNumberFor(text));
      data.add(Map.of("index", data.size(), "embedding", vector.array()));
    }
    return Map.of("data", data);
  }

  private Map<String, Object> chat(Arrival arrival, List<String> ids) {
    List<String> texts = arrival.texts;
    if (blankShare > 0 && time.random.nextDouble() < blankShare) {
      return Map.of("choices", List.of(Map.of("message", Map.of("content", ""))));
    }
    int length = texts.stream().mapToInt(answerTokens).sum();
    boolean cut =
        cutsEveryAnswer
            || length > arrival.cap
            || texts.stream().anyMatch(t -> t.startsWith("CUTOFF"));
    arrival.outputTokens = cut ? arrival.cap : length;
    List<Object> rows = new ArrayList<>();
    List<String> answered = new ArrayList<>(texts);
    Collections.rotate(answered.subList(0, Math.min(swappedRows, texts.size())), 1);
    answered.forEach(
        text -> rows.add(Map.of("id", ids.get(rows.size()), "answer", answerTo(text))));
    String asked =
        mixesUpReplies && arrivals.size() == 50
            ? arrivals.get(48).texts.getFirst()
            : texts.getFirst();
    String content =
        texts.size() > 1
            ? new String(Json.write(Map.of("answers", rows)), UTF_8)
            : answerAbout(arrival, asked) + suffix + (neverRepeats ? " #" + arrivals.size() : "");
    Object message =
        texts.stream()
                .anyMatch(
                    text ->
                        text.startsWith("REFUSED")
                            || refusesAll
                            || refuses.test(arrival)
                            || (refusesAtFirst
                                && !arrival.isProbe()
                                && text.hashCode() % 2 == 0
                                && requestsFor(text) == 1))
            ? Map.of("refusal", "no")
            : Map.of("content", thought + (cut ? content.substring(0, 3) : content));
    return Map.of(
        "choices", List.of(Map.of("message", message, "finish_reason", cut ? "length" : "stop")));
  }

  private byte[] answer(Arrival arrival, JsonNode request) {
    long bytes =
        request.has("input")
            ? arrival.texts.stream().mapToLong(String::length).sum()
            : request.get("messages").findValuesAsText("content").stream()
                .mapToLong(String::length)
                .sum();
    double density = tokensPerByte.applyAsDouble(arrival.texts.getFirst());
    double unread =
        arrival.texts.stream()
            .mapToDouble(text -> Math.max(0, text.length() * density - contextTokens))
            .sum();
    arrival.inputTokens = extraTokens + (long) Math.ceil(bytes * density - unread);
    long cachedTokens = 0;
    if (cachedStart != CachedStart.NOT_CACHED) {
      String text = arrival.texts.getFirst();
      int cached =
          arrivals.stream()
              .filter(other -> other != arrival && other.status == 200)
              .mapToInt(other -> Strings.commonPrefix(text, other.texts.getFirst()).length())
              .max()
              .orElse(0);
      cachedTokens = (long) Math.min(cached * density, contextTokens);
      arrival.inputTokens -= cachedStart == CachedStart.INCLUDED ? 0 : cachedTokens;
    }
    Map<String, Object> body =
        new HashMap<>(
            request.has("input") ? embeddings(arrival) : chat(arrival, fieldOfRows(request, "id")));
    body.put("model", request.has("input") ? servedBy : signs.apply(request.get("model").asText()));
    if (reportsUsage) {
      body.put(
          "usage",
          Map.of(
              "prompt_tokens",
              constantCount == null ? arrival.inputTokens : constantCount,
              "completion_tokens",
              arrival.outputTokens,
              "prompt_tokens_details",
              Map.of("cached_tokens", cachedStart == CachedStart.OMITTED ? 0 : cachedTokens)));
    }
    return Json.write(body);
  }

  private byte[] reply(Arrival arrival, JsonNode request) {
    if (oddly.apply(arrival) instanceof Odd odd) {
      arrival.status = odd.status();
      arrival.inputTokens = odd.inputTokens();
      arrival.outputTokens = odd.outputTokens();
      return Json.write(odd.body());
    }
    arrival.status = statusOf(arrival);
    return arrival.status == 200
        ? answer(arrival, request)
        : Json.write(Map.of("error", Map.of("message", refusalWords)));
  }

  private long latency(Arrival arrival) {
    if (arrival.status != 200) {
      return Timeline.nanos(time.random.nextDouble(0.002, 0.02));
    }
    return Timeline.nanos(
        time.random.nextDouble() < tailShare
            ? time.random.nextDouble(20, 40)
            : medianSeconds * Math.exp(spread * time.random.nextGaussian()));
  }

  /** One worker's requests share a connection, but for those that are sent alone. */
  private final class Client implements Transmitter {
    private final String worker;
    private final Loop loop;
    private final Set<Exchange.Listener> shared = new LinkedHashSet<>();

    Client(String worker, Loop loop) {
      this.worker = worker;
      this.loop = loop;
    }

    @Override
    public Runnable send(Post post, boolean alone, Exchange.Listener listener) {
      JsonNode request = Json.read(post.body(), JsonNode.class);
      var arrival =
          new Arrival(worker, textsOf(request), request.path("max_tokens").asInt(), time.now());
      arrival.instruction = request.at("/messages/0/content").asText();
      arrival.media = mediaOf(request);
      arrival.cacheKey = request.path("prompt_cache_key").asText();
      arrival.forbidsStoring = request.has("store");
      arrivals.add(arrival);
      byte[] body = reply(arrival, request);
      Set<Exchange.Listener> connection = alone ? new LinkedHashSet<>() : shared;
      connection.add(listener);
      mostOpen = Math.max(mostOpen, ++open);
      loop.schedule(listener::arrived, 1_000_000);
      loop.schedule(
          () -> {
            if (arrival.status == HANG_UP && connection.contains(listener)) {
              hangUp(connection);
            } else if (end(connection, listener)) {
              arrival.readAt = time.now();
              if (lateFailShare > 0 && time.random.nextDouble() < lateFailShare) {
                arrival.status = 500;
              }
              listener.replied(new Reply(arrival.status, retryAfter, false, body));
            }
          },
          latency(arrival) + Timeline.nanos(slowdown.applyAsInt(arrival)));
      return () -> {
        if (end(connection, listener)) {
          listener.released();
        }
      };
    }

    private void hangUp(Set<Exchange.Listener> connection) {
      List<Exchange.Listener> all = List.copyOf(connection);
      for (Exchange.Listener each : all) {
        if (!end(connection, each)) {
          continue;
        }
        if (all.size() == 1) {
          each.failed("closed");
        } else {
          each.lost("closed");
        }
      }
    }

    private boolean end(Set<Exchange.Listener> connection, Exchange.Listener listener) {
      boolean wasOpen = connection.remove(listener);
      open -= wasOpen ? 1 : 0;
      return wasOpen;
    }

    @Override
    public boolean ready(int waiting, boolean alone) {
      return !unreachable;
    }

    @Override
    public GatewayClient.@Nullable Trouble trouble() {
      return unreachable ? new GatewayClient.Trouble("Connection refused", false) : null;
    }

    @Override
    public boolean abortsFreeSlots() {
      return true;
    }

    @Override
    public void write(BooleanSupplier allowed) {}

    @Override
    public void flush(BooleanSupplier allowed) {}

    @Override
    public void close() {}
  }
}
