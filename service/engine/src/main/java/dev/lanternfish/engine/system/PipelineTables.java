package dev.lanternfish.engine.system;

import com.google.common.base.Strings;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.NotifierEntry;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.engine.job.Notifiers;
import dev.lanternfish.engine.job.Schedules;
import dev.lanternfish.engine.notify.Notification;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.tables.TableEntry;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.load.LoadRecord;
import dev.lanternfish.tables.load.Loads;
import dev.lanternfish.tables.load.QuarantinedFile;
import dev.lanternfish.tables.load.RecordedFile;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The tables of the system schema about schedules, and what they need. */
final class PipelineTables {
  private record Edge(String job, String follows) {}

  private record Notifier(
      NotifierEntry entry, boolean inFull, List<Notification> unsent, @Nullable String error) {
    @Nullable Instant oldest() {
      return unsent.stream().map(Notification::at).min(Comparator.naturalOrder()).orElse(null);
    }
  }

  private record File(TableName table, RecordedFile recorded) {
    Optional<QuarantinedFile> fault() {
      return Optional.ofNullable(recorded.quarantine());
    }
  }

  private PipelineTables() {}

  static BuiltInTable<?> schedules() {
    return BuiltInTable.inSystem("schedules", Schedules::list)
        .text("name", step -> step.schedule().name())
        .text("state", step -> step.schedule().isPaused() ? "paused" : "active")
        .text("schedule", step -> step.schedule().cron())
        .text("time_zone", step -> step.schedule().timeZoneName())
        .instant("next_run_at", step -> step.schedule().next())
        .text("user_name", step -> step.schedule().user())
        .text("sql", step -> step.schedule().sql())
        .text("after", step -> joined(step.schedule().follows()))
        .text("notify", step -> joined(step.schedule().notifiers()))
        .number("deadline_seconds", step -> step.schedule().deadlineSeconds())
        .text("waiting_for", Schedules.Listed::waitingFor)
        .text("last_query_id", Schedules.Listed::latestRun);
  }

  static BuiltInTable<?> dependencies() {
    return BuiltInTable.inSystem("job_dependencies", PipelineTables::edges)
        .text("name", Edge::job)
        .text("follows", Edge::follows);
  }

  private static List<Edge> edges(StatementScope scope) {
    return Schedules.visible(scope).stream()
        .flatMap(step -> step.follows().stream().map(other -> new Edge(step.name(), other)))
        .toList();
  }

  /** Those that the user may use. Only an administrator learns of others' notifications. */
  static BuiltInTable<?> notifiers() {
    return BuiltInTable.inSystem("notifiers", PipelineTables::usable)
        .text("name", each -> each.entry().name())
        .text("url_env", each -> each.inFull() ? each.entry().urlEnv() : null)
        .text("granted_to", each -> String.join(", ", each.entry().access().grants().keySet()))
        .bigint("unsent", each -> each.inFull() ? Long.valueOf(each.unsent().size()) : null)
        .instant("oldest_unsent_at", each -> each.inFull() ? each.oldest() : null)
        .text("last_error", each -> each.inFull() ? each.error() : null);
  }

  private static List<Notifier> usable(StatementScope scope) {
    var latest = new CatalogView(scope.services().catalog().cached());
    Map<String, String> errors = Notifiers.errors(scope.services().coordinators());
    return scope.catalog().list(NotifierEntry.KEYSPACE).stream()
        .filter(each -> each.isUsableBy(scope.principal()))
        .map(
            each ->
                new Notifier(
                    each,
                    scope.principal().administrator(),
                    Notification.unsent(latest, each.name()),
                    errors.get(each.name())))
        .toList();
  }

  /** Only an administrator may name files, so only one sees them. */
  static BuiltInTable<?> loadedFiles() {
    return BuiltInTable.inSystem("loaded_files", PipelineTables::files)
        .text("table_name", file -> file.table().name())
        .text("path", file -> file.recorded().path())
        .text("state", file -> file.fault().isEmpty() ? "loaded" : "quarantined")
        .text("error", file -> file.fault().map(QuarantinedFile::error).orElse(null))
        .instant("loaded_at", file -> file.recorded().at())
        .text("table_schema", file -> file.table().schema())
        .text("error_code", file -> file.fault().map(held -> held.state().code()).orElse(null));
  }

  private static List<File> files(StatementScope scope) {
    List<File> files = new ArrayList<>();
    if (scope.principal().administrator()) {
      // The records in a job's own snapshot may have been collected.
      CatalogSnapshot catalog =
          scope.tracked().job() == null
              ? scope.transaction().tableCatalog()
              : scope.services().catalog().cached();
      Loads loads = scope.services().storage().loads();
      for (RelationEntry relation : new CatalogView(catalog).list(Keyspace.RELATIONS)) {
        if (relation.body() instanceof RelationEntry.Stored) {
          TableName name = relation.tableName();
          TableEntry.find(catalog, name).stream()
              .flatMap(table -> loads.list(LoadRecord.of(catalog, table.folder())).stream())
              .forEach(recorded -> files.add(new File(name, recorded)));
        }
      }
    }
    return files;
  }

  private static @Nullable String joined(List<String> names) {
    return Strings.emptyToNull(String.join(", ", names));
  }
}
