package dev.lanternfish.core.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One distinct model expression in a statement, numbered from 0.
 *
 * @param agreement null if every row must have the model's own answer
 * @param proxy the key in the store of the learned proxy that keeps that agreement, once it has one
 * @param original if the plan has several copies of the expression, the id of the first
 * @param keyedByRow whether its random answers belong to rows. Each call then has one more
 *     argument, a float8 that tells its row from all others.
 * @param attachments whether its first argument is a {@link
 *     dev.lanternfish.core.attachment.RowInput}
 * @param required whether a row without an answer fails the statement under any setting, since a
 *     load would drop it for good
 * @param revisited whether a row may come for its random answer more than once. Its key then holds
 *     only in this statement.
 */
public record CallSite(
    int id,
    ModelFunction function,
    Model model,
    @Nullable Agreement agreement,
    @Nullable String proxy,
    @Nullable Integer original,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keyedByRow,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean attachments,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean required,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean revisited) {
  /** In the column for a failure's reason, it marks an answer as the proxy's. */
  public static final String FROM_PROXY = "proxy";

  public CallSite(int id, ModelFunction function, Model model) {
    this(id, function, model, null, null);
  }

  public CallSite(
      int id,
      ModelFunction function,
      Model model,
      @Nullable Agreement agreement,
      @Nullable String proxy) {
    this(id, function, model, agreement, proxy, null, false, false, false, false);
  }

  public CallSite asCopyOf(int first) {
    return new CallSite(
        id, function, model, agreement, proxy, first, keyedByRow, attachments, required, revisited);
  }

  /** The share of its answers that packing may change. */
  public double packingTolerance() {
    return Math.min(Agreement.PACKING_TOLERANCE, agreement == null ? 1 : agreement.forPacking());
  }

  public CallSite withModel(Model other) {
    return new CallSite(
        id,
        function,
        other,
        agreement,
        proxy,
        original,
        keyedByRow,
        attachments,
        required,
        revisited);
  }

  public CallSite withProxy(@Nullable String key) {
    return new CallSite(
        id,
        function,
        model,
        agreement,
        key,
        original,
        keyedByRow,
        attachments,
        required,
        revisited);
  }

  public CallSite withRowKeys() {
    return new CallSite(
        id, function, model, agreement, proxy, original, true, attachments, required, revisited);
  }

  public CallSite withRevisitedRows() {
    return new CallSite(
        id, function, model, agreement, proxy, original, true, attachments, required, true);
  }

  public CallSite withAttachments(boolean has) {
    return new CallSite(
        id, function, model, agreement, proxy, original, keyedByRow, has, required, revisited);
  }

  public CallSite withRequired(boolean is) {
    return new CallSite(
        id, function, model, agreement, proxy, original, keyedByRow, attachments, is, revisited);
  }

  public <T> List<T> withoutRowKey(List<T> arguments) {
    return keyedByRow ? arguments.subList(0, arguments.size() - 1) : arguments;
  }

  /** Whether its random answers belong to their rows in later statements too. */
  public boolean outlastsStatement() {
    return keyedByRow && !revisited;
  }

  /** Whether a later statement with the same plan finds this site's stored answers. */
  public boolean repeats() {
    return outlastsStatement() || model.reuseAnswers();
  }
}
