package dev.lanternfish.gateway.http;

import com.google.common.primitives.Doubles;
import java.time.Duration;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A whole HTTP response.
 *
 * @param retryAfter zero unless the gateway named a wait
 * @param noRetry whether the gateway sent {@code x-should-retry: false}
 */
public record Reply(int status, Duration retryAfter, boolean noRetry, byte[] body) {
  static final String TOO_LARGE = "the reply is far longer than its cap allows";
  private static final long MAX_RETRY_AFTER_MILLIS = 120_000;

  static Reply of(int status, Function<String, @Nullable CharSequence> headers, byte[] body) {
    if (status == 200) {
      return new Reply(status, Duration.ZERO, false, body);
    }
    boolean noRetry = String.valueOf(headers.apply("x-should-retry")).equals("false");
    return new Reply(status, boundedWait(retryAfterMillis(headers)), noRetry, body);
  }

  /** As much of a wait that a gateway has named as is worth keeping to. */
  public static Duration boundedWait(long millis) {
    return Duration.ofMillis(Math.clamp(millis, 0, MAX_RETRY_AFTER_MILLIS));
  }

  private static long retryAfterMillis(Function<String, @Nullable CharSequence> headers) {
    Double millis = Doubles.tryParse(String.valueOf(headers.apply("retry-after-ms")));
    if (millis != null) {
      return millis.longValue();
    }
    CharSequence header = headers.apply("retry-after");
    if (header == null) {
      return 0;
    }
    Double seconds = Doubles.tryParse(header.toString());
    if (seconds != null) {
      return (long) (seconds * 1000);
    }
    try {
      ZonedDateTime date = ZonedDateTime.parse(header, DateTimeFormatter.RFC_1123_DATE_TIME);
      return Duration.between(Instant.now(), date).toMillis();
    } catch (DateTimeParseException e) {
      return 0;
    }
  }
}
