package dev.lanternfish.calls.flight;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.gateway.provider.Result;
import org.jspecify.annotations.Nullable;

/** What one run of a statement has paid for, and cannot find among the stored answers. */
sealed interface RunNote {
  /** A failure that counts, or a batch's value that lost to a newer stored answer. */
  record Settled(Result result) implements RunNote {}

  /**
   * A batch's billed failure, which may yet turn out to be its gateway's fault.
   *
   * @param allFailed whether no line that was collected with it had a value
   */
  record Unjudged(String gateway, Result.Failure failure, boolean allFailed) implements RunNote {}

  /** The stored form. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Fields(
      Answer.@Nullable Reason reason,
      @Nullable String message,
      @Nullable String gateway,
      byte @Nullable [] value,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean allFailed) {}

  default byte[] encode() {
    return Json.write(
        switch (this) {
          case Settled(Result.Value value) -> new Fields(null, null, null, value.bytes(), false);
          case Settled(Result.Failure failure) ->
              new Fields(failure.reason(), failure.message(), null, null, false);
          case Unjudged(String gateway, Result.Failure failure, boolean allFailed) ->
              new Fields(failure.reason(), failure.message(), gateway, null, allFailed);
        });
  }

  static RunNote decode(byte[] stored) {
    Fields fields = Json.read(stored, Fields.class);
    if (fields.value() instanceof byte[] value) {
      return new Settled(new Result.Value(value));
    }
    var failure =
        new Result.Failure(requireNonNull(fields.reason()), requireNonNull(fields.message()));
    return fields.gateway() instanceof String gateway
        ? new Unjudged(gateway, failure, fields.allFailed())
        : new Settled(failure);
  }
}
