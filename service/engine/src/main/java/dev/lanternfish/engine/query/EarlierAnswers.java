package dev.lanternfish.engine.query;

import static java.util.stream.Collectors.groupingBy;

import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RelationEntry.FilesKnownByName;
import dev.lanternfish.catalog.upgrade.RandomAnswersUpgrade;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.keys.EarlierKeys;
import dev.lanternfish.planner.keys.EarlierViewKeys;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.spi.Split;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says where an earlier release may have stored a statement's random answers. 0.4.0 knew a view's
 * outside files by their names, without their folders.
 */
record EarlierAnswers(StatementScope scope) {
  /** Null unless the statement is a job that an earlier release began. */
  @Nullable EarlierKeys ofJob() {
    return isJobIn(RandomAnswersUpgrade.EARLIER_JOBS) ? new EarlierKeys.OfJob() : null;
  }

  /** Such a job of a view has left no part out of its keys. */
  boolean isJobOfFormat5() {
    return isJobIn(RandomAnswersUpgrade.JOBS_OF_FORMAT_5);
  }

  private boolean isJobIn(String list) {
    return scope.workload().job()
        && scope
            .services()
            .catalog()
            .cached()
            .get(list, String[].class)
            .filter(jobs -> List.of(jobs).contains(scope.tracked().id()))
            .isPresent();
  }

  /**
   * What a view is to remember of its earlier keys. It never forgets them, since a row that this
   * refresh does not ask about may come back.
   */
  RelationEntry.@Nullable EarlierKeys ofView(
      RelationEntry.Materialized view, Table table, Query query) {
    if (!(view.earlierKeys() instanceof RelationEntry.EarlierKeys keys) || keys.format() > 3) {
      return view.earlierKeys();
    }
    List<List<ScanSource.File>> reads = scans(query).stream().map(this::filesOf).toList();
    return new RelationEntry.EarlierKeys(
        keys.format(),
        keys.knownByName() instanceof FilesKnownByName kept
            ? next(kept, reads)
            : first(reads, table.changed().map(EarlierAnswers::micros).orElse(-1L)));
  }

  /** The same in the planner's terms. */
  static EarlierKeys forPlanner(RelationEntry.EarlierKeys keys) {
    return new EarlierViewKeys(
        keys.knownByName() instanceof FilesKnownByName files ? files.paths() : null);
  }

  static boolean takesRandomAnswer(Query query) {
    return nodes(query).stream().anyMatch(EarlierAnswers::takesRandomAnswer);
  }

  private static boolean takesRandomAnswer(Rel node) {
    return Stream.concat(
            Rels.terms(node).stream(), Rels.subqueries(node).stream().map(Term.Subquery::value))
        .anyMatch(Terms::takesRandomAnswer);
  }

  /** 0.4.0 kept no list of the files that it read, so their times must tell. */
  static FilesKnownByName first(List<List<ScanSource.File>> reads, long until) {
    List<Long> all = reads.stream().flatMap(List::stream).map(EarlierAnswers::hash).toList();
    return next(new FilesKnownByName(all, until), reads);
  }

  /** No file is ever added. One that has a namesake goes if it has been written since. */
  static FilesKnownByName next(FilesKnownByName kept, List<List<ScanSource.File>> reads) {
    SortedSet<Long> paths = new TreeSet<>(kept.paths());
    List<ScanSource.File> renewed =
        reads.stream()
            .flatMap(
                files ->
                    files.stream()
                        .filter(file -> paths.contains(hash(file)))
                        .collect(groupingBy(EarlierAnswers::name))
                        .values()
                        .stream())
            .filter(namesakes -> namesakes.size() > 1)
            .flatMap(List::stream)
            .filter(file -> file.version() > kept.until())
            .toList();
    renewed.forEach(file -> paths.remove(hash(file)));
    return new FilesKnownByName(List.copyOf(paths), kept.until());
  }

  static List<Rel.Scan> scans(Query query) {
    return nodes(query).stream()
        .filter(Rel.Scan.class::isInstance)
        .map(Rel.Scan.class::cast)
        .toList();
  }

  private static List<Rel> nodes(Query query) {
    Rel withOutputs =
        Rels.compute(
            query.rel(),
            query.outputs().stream().map(output -> Assignment.of("output", output)).toList());
    return ViewReuse.nodes(withOutputs);
  }

  private List<ScanSource.File> filesOf(Rel.Scan scan) {
    return switch (scan.source()) {
      case ScanSource.Files found when found.format() == ScanSource.Format.PARQUET -> found.files();
      case ScanSource.Table lake when !lake.namesFilesUniquely() ->
          scope.services().storage().splits(Rels.toScan(scan, List.of(), Logic.TRUE)).stream()
              .flatMap(split -> Stream.concat(Stream.of(split), split.following().stream()))
              .map(Split::file)
              .distinct()
              .toList();
      default -> List.of();
    };
  }

  private static long hash(ScanSource.File file) {
    return EarlierViewKeys.pathHash(file.uri());
  }

  private static String name(ScanSource.File file) {
    return file.uri().substring(file.uri().lastIndexOf('/') + 1);
  }

  private static long micros(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }
}
