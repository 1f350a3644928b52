package dev.lanternfish.calls.owner;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.calls.books.Amount;
import dev.lanternfish.calls.books.Tally;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Provider;
import java.util.ArrayList;
import java.util.List;

/** Flights that travel together, and their open attempts: the first, and any hedges. */
final class Request {
  private static final int MOST_HEDGES = 4;
  private static final byte[] PROBE_TEXT = "Reply with OK.".getBytes(UTF_8);

  /** Empty for a probe. */
  final List<Flight> flights;

  final Prompt prompt;
  final List<byte[]> texts;
  private final List<Site> watchers = new ArrayList<>(1);
  private final List<Attempt> attempts = new ArrayList<>(1);
  private long lastSentAt;
  private int hedges;

  private Request(List<Flight> flights, Prompt prompt, List<byte[]> texts) {
    this.flights = flights;
    this.prompt = prompt;
    this.texts = texts;
  }

  static Request of(List<Flight> flights) {
    List<byte[]> texts = new ArrayList<>(flights.size());
    flights.forEach(flight -> texts.add(flight.text()));
    return new Request(flights, flights.getFirst().prompt, texts);
  }

  /** A request that no row can be blamed for. */
  static Request probe(Provider provider, Model model) {
    ModelFunction function =
        model.kind() == Model.Kind.EMBEDDING ? ModelFunction.EMBED : ModelFunction.COMPLETE;
    return new Request(
        List.of(), provider.prompt(model, function.question(List.of())), List.of(PROBE_TEXT));
  }

  /** What gateways charge against a token limit on arrival. */
  static long tokens(Prompt prompt, List<byte[]> texts) {
    return prompt.inputTokens(texts.size(), bytes(texts))
        + prompt.fullCap(texts.size(), bytes(texts));
  }

  private static long bytes(List<byte[]> texts) {
    long bytes = 0;
    for (byte[] text : texts) {
      bytes += text.length;
    }
    return bytes;
  }

  long inputTokens() {
    return prompt.inputTokens(texts.size(), bytes(texts));
  }

  int cap() {
    return prompt.fullCap(texts.size(), bytes(texts));
  }

  /** The most that an attempt can be billed. */
  Amount worstCase(Model model) {
    long input = prompt.mostInputTokens(texts.size(), bytes(texts));
    long output = cap();
    return new Amount(1, input + output, model.cost(input, output));
  }

  boolean isProbe() {
    return flights.isEmpty();
  }

  boolean isOpen() {
    return !attempts.isEmpty();
  }

  Tally.Purpose nextPurpose() {
    if (isOpen()) {
      return Tally.Purpose.HEDGE;
    }
    return isProbe() || flights.getFirst().wasEverSent()
        ? Tally.Purpose.RETRY
        : Tally.Purpose.FIRST;
  }

  /** A request that has straggled once is hedged sooner again: so few do that it costs little. */
  boolean isDueForHedge(Site site, long now) {
    long after = site.tally.hedgeAfterNanos();
    return now - lastSentAt > (hedges == 0 ? after : after * 2 / 3)
        && isOpen()
        && hedges < MOST_HEDGES
        && flights.stream().anyMatch(flight -> flight.isWantedBy(site));
  }

  void add(Attempt attempt) {
    if (isOpen()) {
      hedges++;
      attempts.forEach(Attempt::outrun);
    } else {
      for (Flight flight : flights) {
        flight.sent(this, attempt.sentAt);
        flight.forEachSite(this::addWatcher);
      }
    }
    addWatcher(attempt.payer);
    attempts.add(attempt);
    lastSentAt = attempt.sentAt;
  }

  void remove(Attempt attempt) {
    attempts.remove(attempt);
  }

  List<Site> watchers() {
    return List.copyOf(watchers);
  }

  void addWatcher(Site site) {
    if (site.watched.add(this)) {
      watchers.add(site);
    }
  }

  void removeWatcher(Site site) {
    site.watched.remove(this);
    watchers.remove(site);
    if (watchers.isEmpty()) {
      close();
      flights.forEach(Flight::unsent);
    }
  }

  /** Hangs up on the attempts that are still open. */
  void close() {
    while (isOpen()) {
      attempts.removeLast().abort();
    }
    watchers.forEach(site -> site.watched.remove(this));
    watchers.clear();
  }
}
