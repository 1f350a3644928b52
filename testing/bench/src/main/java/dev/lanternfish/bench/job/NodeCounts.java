package dev.lanternfish.bench.job;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.summingDouble;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** By how much the counters of a cluster's nodes have grown, all nodes together. */
public record NodeCounts(Map<Series, Double> growth) {
  static final String REQUESTS = "lanternfish_s3_requests_total";
  static final String BYTES = "lanternfish_s3_bytes_total";
  static final String ERRORS = "lanternfish_s3_error_replies_total";
  static final String DATA_CACHE = "lanternfish_data_cache_bytes_total";
  static final String BORROWED = "lanternfish_data_cache_borrowed_bytes_total";
  static final String FALLBACKS = "lanternfish_data_cache_fallbacks_total";
  static final String ANSWER_READS = "lanternfish_answers_reads_total";
  static final String ANSWER_BYTES = "lanternfish_answers_read_bytes_total";
  static final String CACHES = "cache_gets_total";

  public record Series(String metric, Map<String, String> labels) {
    String label(String name) {
      return labels.getOrDefault(name, "");
    }

    String traffic() {
      return label("verb") + " " + label("kind");
    }
  }

  NodeCounts since(NodeCounts earlier) {
    Map<Series, Double> difference = new HashMap<>(growth);
    earlier.growth.forEach((series, count) -> difference.merge(series, -count, Double::sum));
    return new NodeCounts(difference);
  }

  public long requests() {
    return sum(REQUESTS, _ -> true);
  }

  /** Takes a verb and a kind of key, such as {@code GET data}. */
  public long requests(String traffic) {
    return sum(REQUESTS, series -> series.traffic().equals(traffic));
  }

  public long bytes(String traffic) {
    return sum(BYTES, series -> series.traffic().equals(traffic));
  }

  long borrowedBytes() {
    return sum(BORROWED, _ -> true);
  }

  long megabytes() {
    return sum(BYTES, _ -> true) / 1_000_000;
  }

  private long sum(String metric, Predicate<Series> counts) {
    return Math.round(by(metric, counts::test).getOrDefault(true, 0.0));
  }

  private <K extends Comparable<K>> Map<K, Double> by(String metric, Function<Series, K> group) {
    return growth.entrySet().stream()
        .filter(entry -> entry.getKey().metric().equals(metric) && entry.getValue() > 0)
        .collect(
            groupingBy(
                entry -> group.apply(entry.getKey()),
                TreeMap::new,
                summingDouble(Map.Entry::getValue)));
  }

  /** A line for each verb and kind of key, the most requests first. */
  String table() {
    return by(REQUESTS, Series::traffic).entrySet().stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .map(
            traffic ->
                "  %-22s%,10d requests %,10.1f MB %,8d error replies%n"
                    .formatted(
                        traffic,
                        requests(traffic),
                        bytes(traffic) / 1e6,
                        sum(ERRORS, series -> series.traffic().equals(traffic))))
        .collect(joining());
  }

  /** What was read of stored answers, by the part of their files. */
  String answerReads() {
    Map<String, Double> bytes = by(ANSWER_BYTES, series -> series.label("part"));
    return by(ANSWER_READS, series -> series.label("part")).entrySet().stream()
        .map(
            part ->
                "%s %,.0f MB in %,.0f"
                    .formatted(
                        part.getKey(),
                        bytes.getOrDefault(part.getKey(), 0.0) / 1e6,
                        part.getValue()))
        .collect(joining(", "));
  }

  /** The share of hits of each cache that was asked. That of table data goes by bytes. */
  String hitRates() {
    Map<String, String> rates = new TreeMap<>();
    for (String metric : new String[] {DATA_CACHE, CACHES}) {
      by(metric, series -> series.label("cache"))
          .forEach(
              (cache, all) -> {
                long hits =
                    sum(
                        metric,
                        series ->
                            series.label("cache").equals(cache)
                                && series.label("result").equals("hit"));
                rates.put(cache.isEmpty() ? "data" : cache, "%.1f%%".formatted(100 * hits / all));
              });
    }
    return rates.entrySet().stream()
            .map(rate -> rate.getKey() + " " + rate.getValue())
            .collect(joining(", "))
        + "; %,d MB from files' homes, and %,d reads without them"
            .formatted(borrowedBytes() / 1_000_000, sum(FALLBACKS, _ -> true));
  }
}
