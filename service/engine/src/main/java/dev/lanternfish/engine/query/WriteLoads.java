package dev.lanternfish.engine.query;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.planner.load.AdmittedFiles;
import dev.lanternfish.planner.load.NewFiles;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.tables.files.FileListing;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.load.Load;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Decides what one write records of the files that its calls with {@code only_new} found. */
public final class WriteLoads {
  private final StatementScope scope;
  private final List<Supplier<Optional<Load>>> decisions = new ArrayList<>();
  private final List<UnaryOperator<Query>> marks = new ArrayList<>();

  WriteLoads(StatementScope scope, BoundStatement write, List<Load> found) {
    this.scope = scope;
    for (Load load : found) {
      if (load.source().files().isEmpty()) {
        decisions.add(() -> Optional.of(load));
        continue;
      }
      NewFiles files = describe(load.source(), write);
      marks.add(files::settleLimits);
      boolean isJudgedByNow =
          scope.caller().hasFixedClock() && files.rejectsLaterRows(write.query());
      var admitted =
          new AdmittedFiles(files.settleLimits(write.query()), files, query -> run(query, files));
      if (admitted.needsAnswers()) {
        // The write buys them, in a job's pieces and by its deadline.
        marks.add(query -> files.replace(query, FileListing::loadingNone));
        decisions.add(() -> only(load, withFittingHeaders(files, admitted.find()), isJudgedByNow));
      } else {
        Set<String> tags = admitted.find();
        Optional<Load> decided = only(load, tags, isJudgedByNow);
        decisions.add(() -> decided);
        Set<String> others = Sets.difference(files.tags(), tags);
        if (!others.isEmpty()) {
          marks.add(query -> files.replace(query, all -> FileListing.notLoading(all, others)));
        }
      }
    }
  }

  /** The write, made to keep out just the files that stay new, and to know which those are. */
  public BoundStatement mark(BoundStatement write) {
    BoundStatement marked = write;
    for (UnaryOperator<Query> mark : marks) {
      marked = marked.over(mark.apply(marked.query()));
    }
    return marked;
  }

  /** Call it once the rows are written. */
  public List<Load> toRecord() {
    return decisions.stream().flatMap(decision -> decision.get().stream()).toList();
  }

  private NewFiles describe(ScanSource.Files source, BoundStatement write) {
    return new NewFiles(
        source,
        FileListing.tagged(source),
        FileListing.of(source),
        FileListing::tag,
        FileListing.pathColumns(source),
        switch (write) {
          case BoundStatement.Rows _ -> null;
          case BoundStatement.Append append -> append.table().source();
          case BoundStatement.Rewrite rewrite -> rewrite.table().source();
        },
        scope.caller().settings().models().cache() != ModelSettings.Cache.OFF);
  }

  private List<List<@Nullable Object>> run(Query query, NewFiles files) {
    return new Queries(scope).collectAside(files.replace(query, FileListing::loadingNone));
  }

  /** A write that cannot know which files it loads compares no header, so this scan must. */
  private Set<String> withFittingHeaders(NewFiles files, Set<String> tags) {
    if (!tags.isEmpty() && files.source().format() == ScanSource.Format.CSV) {
      var _ = new Queries(scope).collectAside(files.countRows(tags));
    }
    return tags;
  }

  private Optional<Load> only(Load load, Set<String> tags, boolean isJudgedByNow) {
    Load used = load.only(file -> tags.contains(FileListing.tag(file)));
    if (isJudgedByNow) {
      used.source().files().forEach(this::requireEarlierThanNow);
    }
    return Optional.of(used).filter(some -> !some.recordsNothing()).map(this::complete);
  }

  private void requireEarlierThanNow(ScanSource.File file) {
    if (Location.arrival(file).isAfter(scope.caller().now())) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "file \"%s\" has arrived since this transaction's now(), so a test against that could reject its rows for good: load it in the first statement, or test against clock_timestamp()"
              .formatted(file.uri()));
    }
  }

  /** That may take long, so a job does it only once. */
  private Load complete(Load load) {
    load.requireRelatedFiles();
    Supplier<byte[]> complete =
        () -> {
          try (var _ = scope.tracked().cancellation()) {
            return Json.write(scope.services().storage().loads().complete(load));
          }
        };
    return Json.read(
        scope.caller().once("load " + Hashing.sha256().hashBytes(Json.write(load)), complete),
        Load.class);
  }
}
