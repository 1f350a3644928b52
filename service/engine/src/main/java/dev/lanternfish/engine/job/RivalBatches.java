package dev.lanternfish.engine.job;

import dev.lanternfish.calls.batch.SharedInputs;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.engine.batch.BatchEntry;
import dev.lanternfish.engine.batch.BatchOrder;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** The batches of some models whose answers a survey may have missed. */
final class RivalBatches {
  private final Collection<Model> models;
  private final Instant surveyedAt;
  private final BiPredicate<BatchEntry, BatchOrder> counts;
  private final Set<String> taken = new HashSet<>();

  RivalBatches(
      Collection<Model> models, Instant surveyedAt, BiPredicate<BatchEntry, BatchOrder> counts) {
    this.models = models;
    this.surveyedAt = surveyedAt;
    this.counts = counts;
  }

  /** Gives each only once. */
  List<SharedInputs.Ordered> takeNew(CatalogView catalog) {
    List<SharedInputs.Ordered> found = findNew(catalog).toList();
    found.forEach(each -> taken.add(each.file().key()));
    return found;
  }

  boolean anyNew(CatalogView catalog) {
    return findNew(catalog).findAny().isPresent();
  }

  private Stream<SharedInputs.Ordered> findNew(CatalogView catalog) {
    return BatchEntry.all(catalog).stream()
        .filter(batch -> counts.test(batch, batch.order(catalog)))
        .filter(batch -> !taken.contains(batch.file().key()) && mayAnswerUnseen(batch))
        .map(
            batch -> {
              BatchOrder order = batch.order(catalog);
              return new SharedInputs.Ordered(
                  batch.file(), order.model(batch.file()), order.statement());
            })
        .filter(each -> models.stream().anyMatch(own -> own.name().equals(each.model().name())));
  }

  private boolean mayAnswerUnseen(BatchEntry batch) {
    return batch.receipt() == null
        ? batch.isAwaited()
        : batch.attempt().since().isAfter(surveyedAt);
  }
}
