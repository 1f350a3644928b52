package dev.lanternfish.engine.query;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.base.Suppliers;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RelationEntry.FilesKnownByName;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.OriginDraws;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.calls.KeyRandomAnswers.EarlierKeys;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.spi.Split;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Gives a materialized view's random answers to their rows. An outside file is known by its path.
 * 0.4.0 knew it by its name, and the files that it read stay so, or they would be paid for again.
 */
final class RandomAnswerKeys {
  private final StatementScope scope;
  private final RelationEntry.Materialized view;
  private final Table table;
  private final Query query;
  private final Supplier<FilesKnownByName> knownByName = Suppliers.memoize(this::find);

  RandomAnswerKeys(
      StatementScope scope, RelationEntry.Materialized view, Table table, Query query) {
    this.scope = scope;
    this.view = view;
    this.table = table;
    this.query = query;
  }

  PlannedQuery applyTo(PlannedQuery plan) {
    return answers().filter(ViewFiles.Answers::byRow).isPresent()
        ? plan.withRandomAnswersKeyedByRow(this::earlierKeys)
        : plan;
  }

  /** For the next refresh, after one with these calls. */
  FilesKnownByName toKeep(List<CallSite> sites) {
    if (sites.stream().anyMatch(CallSite::keyedByRow)) {
      return knownByName.get();
    }
    return view.knownByName() instanceof FilesKnownByName kept ? kept : FilesKnownByName.NONE;
  }

  private Optional<EarlierKeys> earlierKeys() {
    return Optional.of(knownByName.get())
        .filter(files -> !files.equals(FilesKnownByName.NONE))
        .map(files -> new EarlierKeys(files.paths(), scope.caller().isEarlierJob()));
  }

  private Optional<ViewFiles.Answers> answers() {
    return new ViewFiles(scope.services()).answersOf(view);
  }

  private FilesKnownByName find() {
    if (answers().filter(ViewFiles.Answers::byPath).isPresent()) {
      return FilesKnownByName.NONE;
    }
    if (scope.caller().isEarlierJob()) {
      return first(reads(), micros(Instant.now()));
    }
    if (scope.caller().settings().models().cache() == ModelSettings.Cache.OFF) {
      return FilesKnownByName.NONE;
    }
    if (view.knownByName() instanceof FilesKnownByName kept) {
      return kept.paths().isEmpty() ? kept : next(kept, reads());
    }
    return first(reads(), table.changed().map(RandomAnswerKeys::micros).orElse(-1L));
  }

  /** 0.4.0 kept no list of the files that it read, so their times must tell. */
  static FilesKnownByName first(List<List<ScanSource.File>> reads, long until) {
    List<Long> all = reads.stream().flatMap(List::stream).map(RandomAnswerKeys::hash).toList();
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
                        .collect(groupingBy(RandomAnswerKeys::name))
                        .values()
                        .stream())
            .filter(namesakes -> namesakes.size() > 1)
            .flatMap(List::stream)
            .filter(file -> file.version() > kept.until())
            .toList();
    renewed.forEach(file -> paths.remove(hash(file)));
    return new FilesKnownByName(List.copyOf(paths), kept.until());
  }

  /** The outside files of each scan. */
  private List<List<ScanSource.File>> reads() {
    return scans(query).stream().map(this::filesOf).toList();
  }

  static List<Rel.Scan> scans(Query query) {
    Rel withOutputs =
        Rels.compute(
            query.rel(),
            query.outputs().stream().map(output -> Assignment.of("output", output)).toList());
    return ViewReuse.nodes(withOutputs).stream()
        .filter(Rel.Scan.class::isInstance)
        .map(Rel.Scan.class::cast)
        .toList();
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
    return OriginDraws.pathHash(file.uri());
  }

  private static String name(ScanSource.File file) {
    return file.uri().substring(file.uri().lastIndexOf('/') + 1);
  }

  private static long micros(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }
}
