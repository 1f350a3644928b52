package dev.lanternfish.calls.batch;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lanternfish.calls.answers.AnswerScope;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Deferral;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.net.Method;
import dev.lanternfish.store.ObjectStore;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Takes out of a survey's files the inputs that other batches are about to answer.
 *
 * @param models by call site, as the requests are worded
 */
public record SharedInputs(
    StatementContext statement,
    Deferral.Survey survey,
    Map<Integer, Model> models,
    List<BatchFile> files,
    List<Ordered> others) {
  public static final Method<SharedInputs, Remainder> REMOVE =
      new Method<>(
          "batches.remove-shared", SharedInputs.class, Remainder.class, Duration.ofHours(1));

  public record Ordered(BatchFile file, Model model, StatementContext statement) {}

  /**
   * @param borrowed the keys of the other files that had any of the inputs
   */
  public record Remainder(List<BatchFile> files, Set<String> borrowed) {}

  /** Blocks. A view's inputs are compared by their keys on the model's common namespace. */
  public Remainder remove(ObjectStore store) {
    var listed = new SeenKeys();
    files.forEach(
        file ->
            commonKeys(new Ordered(file, modelOf(file), statement), store).forEach(listed::add));
    var shared = new SeenKeys();
    Set<String> borrowed = new HashSet<>();
    for (Ordered other : others) {
      for (CallKey key : commonKeys(other, store)) {
        if (listed.contains(key)) {
          shared.add(key);
          borrowed.add(other.file().key());
        }
      }
    }
    return new Remainder(
        borrowed.isEmpty()
            ? files
            : files.stream().flatMap(file -> without(shared, file, store).stream()).toList(),
        borrowed);
  }

  private List<BatchFile> without(SeenKeys shared, BatchFile file, ObjectStore store) {
    Model model = modelOf(file);
    Set<CallKey> unwanted =
        BatchKeys.read(store, file).stream()
            .filter(key -> shared.contains(AnswerScope.sharedKey(model, statement, key)))
            .collect(Collectors.toSet());
    return RepeatRemoval.without(unwanted, file, model, survey, store);
  }

  private Model modelOf(BatchFile file) {
    return requireNonNull(models.get(file.site()));
  }

  /** None if the file's job has ended, and deleted it. */
  private static List<CallKey> commonKeys(Ordered batch, ObjectStore store) {
    try {
      return Lists.transform(
          BatchKeys.read(store, batch.file()),
          key -> AnswerScope.sharedKey(batch.model(), batch.statement(), key));
    } catch (SqlException e) {
      if (!BatchLines.isLost(e)) {
        throw e;
      }
      return List.of();
    }
  }
}
