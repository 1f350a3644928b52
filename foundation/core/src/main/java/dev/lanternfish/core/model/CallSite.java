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
 * @param earlierKeys whether each of its calls also has a {@link RowKey#earlier} key. In a view,
 *     that is one more argument.
 * @param attachments whether its first argument is a {@link
 *     dev.lanternfish.core.attachment.RowInput}
 * @param required whether a row without an answer fails the statement under any setting, since a
 *     load would drop it for good
 * @param company how many other sites ask about its text at once, and may share its request
 */
public record CallSite(
    int id,
    ModelFunction function,
    Model model,
    @Nullable Agreement agreement,
    @Nullable String proxy,
    @Nullable Integer original,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean earlierKeys,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean attachments,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean required,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int company) {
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
    this(id, function, model, agreement, proxy, null, false, false, false, 0);
  }

  public CallSite asCopyOf(int first) {
    return new CallSite(
        id, function, model, agreement, proxy, first, earlierKeys, attachments, required, company);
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
        earlierKeys,
        attachments,
        required,
        company);
  }

  public CallSite withProxy(@Nullable String key) {
    return new CallSite(
        id, function, model, agreement, key, original, earlierKeys, attachments, required, company);
  }

  public CallSite withEarlierKeys() {
    return new CallSite(
        id, function, model, agreement, proxy, original, true, attachments, required, company);
  }

  public CallSite withAttachments(boolean has) {
    return new CallSite(
        id, function, model, agreement, proxy, original, earlierKeys, has, required, company);
  }

  public CallSite withRequired(boolean is) {
    return new CallSite(
        id, function, model, agreement, proxy, original, earlierKeys, attachments, is, company);
  }

  public CallSite withCompany(int sites) {
    return new CallSite(
        id, function, model, agreement, proxy, original, earlierKeys, attachments, required, sites);
  }

  /**
   * Whether each row has an answer of its own. Its calls' arguments then end with a {@link RowKey}.
   */
  public boolean isRandom() {
    return !model.reuseAnswers();
  }

  public <T> List<T> withoutRowKey(List<T> arguments) {
    return isRandom()
        ? arguments.subList(0, arguments.size() - (earlierKeys && model.isOfView() ? 2 : 1))
        : arguments;
  }
}
