package dev.lanternfish.engine.activity;

import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.engine.audit.AuditRecord;
import dev.lanternfish.engine.audit.AuditRecord.Field;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.planner.PlannedQuery;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Turns a statement into its lasting record. */
public final class StatementRecords {
  private StatementRecords() {}

  static AuditRecord of(QueryInfo query, Set<RequiredPrivilege> needs, Origin origin, long userId) {
    Failure failure = query.failure();
    boolean refused = failure != null && failure.state() == SqlState.INSUFFICIENT_PRIVILEGE;
    Progress progress = query.progress();
    CallStats used = progress.calls().minus(origin.spentEarlier());
    return new AuditRecord(
            refused ? AuditRecord.Event.REFUSAL : origin.event(), query.user(), userId)
        .with(Field.CLIENT, origin.client())
        .with(Field.QUERY_ID, query.id())
        .with(Field.SQL, query.sql())
        .with(Field.RELATIONS, relations(needs))
        .with(Field.MODELS, models(query, refused ? Set.of() : needs))
        .with(Field.STATE, query.state())
        .with(Field.ERROR_CODE, failure == null ? null : failure.state().code())
        .with(Field.ERROR, failure == null ? null : failure.message())
        .with(Field.JOB, query.job())
        .with(Field.QUERY_TAG, origin.queryTag())
        .with(Field.STARTED_AT, query.started())
        .with(Field.ENDED_AT, query.ended())
        .with(Field.ROWS, query.rows())
        .with(Field.ROWS_DONE, progress.rowsDone())
        .with(Field.PROGRESS, progress.shownFraction())
        .with(Field.ESTIMATED_CALLS, progress.estimatedCalls())
        .with(Field.CALLS, used.calls())
        .with(Field.RETRIES, used.retries())
        .with(Field.HEDGES, used.hedges())
        .with(Field.SHARED_CALLS, used.sharedCalls())
        .with(Field.CACHE_HITS, used.cacheHits())
        .with(Field.INPUT_TOKENS, used.inputTokens())
        .with(Field.OUTPUT_TOKENS, used.outputTokens())
        .with(Field.COST, used.cost())
        .with(Field.FAILED_ROWS, progress.failedRowCount())
        .with(Field.FAILURE_REASONS, progress.failureReasons())
        .with(Field.BUFFERED_BYTES, query.bufferedBytes());
  }

  /** The stand-in for a statement that has just begun to read. It has no figures. */
  static AuditRecord ofStart(
      QueryInfo query, Set<RequiredPrivilege> needs, Origin origin, long userId) {
    AuditRecord record = of(query.in(QueryInfo.State.LOST), needs, origin, userId);
    EnumSet.range(Field.ENDED_AT, Field.BUFFERED_BYTES)
        .forEach(figure -> record.with(figure, null));
    return record;
  }

  /** The needs count too, since the planner can answer from a table's statistics alone. */
  static boolean readsTable(PlannedQuery plan, Set<RequiredPrivilege> needs) {
    return readsRows(needs)
        || plan.plan().fragments().stream()
            .flatMap(fragment -> fragment.scan().stream())
            .anyMatch(scan -> !(scan.source() instanceof ScanSource.Coordinator));
  }

  public static boolean readsRows(Set<RequiredPrivilege> needs) {
    return needs.stream().anyMatch(StatementRecords::readsRows);
  }

  private static boolean readsRows(RequiredPrivilege need) {
    return need instanceof RequiredPrivilege.InView inView
        ? readsRows(inView.need())
        : need instanceof RequiredPrivilege.OnLocation
            || (need instanceof RequiredPrivilege.OnRelation on && on.readsRows());
  }

  /** A statement that did not finish may have sent texts that none of its call sites shows. */
  private static List<String> models(QueryInfo query, Set<RequiredPrivilege> needs) {
    return sorted(
        Stream.concat(
            query.sites().stream().map(QueryInfo.SiteUsage::model),
            query.state() == QueryInfo.State.FINISHED
                ? Stream.of()
                : needs.stream().flatMap(StatementRecords::models)));
  }

  private static Stream<String> models(RequiredPrivilege need) {
    if (need instanceof RequiredPrivilege.InView inView) {
      return models(inView.need());
    }
    return need instanceof RequiredPrivilege.OnModel on ? Stream.of(on.name()) : Stream.of();
  }

  static List<String> relations(Set<RequiredPrivilege> needs) {
    return sorted(needs.stream().flatMap(StatementRecords::relations));
  }

  private static Stream<String> relations(RequiredPrivilege need) {
    if (need instanceof RequiredPrivilege.InView inView) {
      return relations(inView.need());
    }
    if (need instanceof RequiredPrivilege.OnLocation location) {
      return Stream.of("location " + location.name());
    }
    return need instanceof RequiredPrivilege.OnRelation on
        ? Stream.of(on.relation().qualifiedName().toString())
        : Stream.of();
  }

  private static List<String> sorted(Stream<String> names) {
    return names.distinct().sorted().toList();
  }
}
