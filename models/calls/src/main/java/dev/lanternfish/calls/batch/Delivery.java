package dev.lanternfish.calls.batch;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.net.Method;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some of a batch's outcomes, on their way to the stored answers.
 *
 * @param servedBy the model that the replies name, or empty
 * @param agreed whether the batch shows what the gateway calls the model: a reply has the model's
 *     own name, or live probes were answered under this one
 */
public record Delivery(
    BatchTask.Purchase purchase,
    Question question,
    String servedBy,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean agreed,
    List<Item> items) {
  public static final Method<Delivery, Void> KEEP =
      new Method<>("batches.keep", Delivery.class, Void.class, Duration.ofMinutes(5));

  /** Returns once the store has all the answers that the worker has kept so far. */
  public static final Method<Boolean, Void> AWAIT_UPLOAD =
      new Method<>("batches.await-upload", Boolean.class, Void.class, Duration.ofMinutes(5));

  /**
   * It has a value, or a failure that was billed.
   *
   * @param allFailed whether no item that was collected with it has a value
   */
  public record Item(
      CallKey key,
      byte @Nullable [] value,
      Result.@Nullable Failure failure,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean allFailed,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int packCheck) {}

  /** Takes one batch's deliveries. Its methods block. */
  public interface Sink {
    void add(Delivery delivery);

    /** Returns once they would outlive every node. */
    void finish();
  }
}
