package dev.lanternfish.fakemodel;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The reply to GET /stats: all that has reached the service since it started or was reset. */
@JsonIgnoreProperties(ignoreUnknown = true)
public final class Stats extends Traffic {
  public Map<String, Long> failedBy = new TreeMap<>();
  public long distinctInputs;
  public long distinctAnswered;

  /** Over answered requests, as are {@link #outputTokens}. */
  public long inputTokens;

  public long outputTokens;
  public long abandonedInputTokens;

  /** The bill's parts: standard, flex and batch. */
  public Map<String, Double> billByTier = new TreeMap<>();

  /** Of the input tokens, those read from the prompt cache. */
  public long cachedTokens;

  public long cacheWriteTokens;

  /** Requests for an OAuth token. They are no arrivals. */
  public long tokenRequests;

  /** The most arrivals, refused or not, in any sliding second. */
  public long maxWindow;

  public long maxMinute;

  /** The most tokens in any sliding minute, by the rule in force. */
  public long maxMinuteTokens;

  public long maxMinuteOutputTokens;

  /** Whole seconds from the first arrival. */
  public List<Long> arrivalsPerSecond = new ArrayList<>();

  public List<Long> refusedPerSecond = new ArrayList<>();

  /** By the same rule. */
  public List<Long> tokensPerSecond = new ArrayList<>();

  /** The microseconds that requests were open in each second, added when they end. */
  public List<Long> openMicrosPerSecond = new ArrayList<>();

  public BatchStats batches = new BatchStats();
  public long arrivalsHttp2;
  public double now;

  /** Traffic whose inputs contain [tag:NAME]. */
  public Map<String, Traffic> tags = new TreeMap<>();

  /** By tag: how many inputs were answered a second time, how many a third time, and so on. */
  public Map<String, List<Long>> repeats = new TreeMap<>();

  /** Live, and in batches. */
  public long calls() {
    return arrivals + batches.billedLines;
  }

  public Traffic tag(String name) {
    return tags.getOrDefault(name, new Traffic());
  }
}
