package dev.lanternfish.fakemodel;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;

/**
 * Counts of requests, for the whole service or for one tag. Times are Unix seconds, 0 before any.
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
public class Traffic {
  /** Always answered + refused429 + failed + abandoned + inFlight. */
  public long arrivals;

  public long answered;

  /** Over the quota. Injected 429s count as failed. */
  @JsonProperty("refused_429")
  public long refused429;

  public long failed;
  public long abandoned;
  public long inFlight;
  public long peakInFlight;

  /** Inputs carried by all arrivals. */
  public long rows;

  public long rowsAnswered;
  public double firstArrival;
  public double lastArrival;

  /** For answered requests, and for the lines of batches. */
  public double bill;

  enum Outcome {
    ANSWERED,
    REFUSED,
    FAILED,
    ABANDONED
  }

  void arrive(int carriedRows, double time) {
    firstArrival = arrivals++ == 0 ? time : Math.min(firstArrival, time);
    lastArrival = Math.max(lastArrival, time);
    peakInFlight = Math.max(peakInFlight, ++inFlight);
    rows += carriedRows;
  }

  void end(int carriedRows, Outcome outcome) {
    inFlight--;
    switch (outcome) {
      case ANSWERED -> {
        answered++;
        rowsAnswered += carriedRows;
      }
      case REFUSED -> refused429++;
      case FAILED -> failed++;
      case ABANDONED -> abandoned++;
    }
  }
}
