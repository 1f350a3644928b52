package dev.lanternfish.engine.system;

import com.google.common.base.Strings;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.NotifierEntry;
import dev.lanternfish.engine.job.Notifiers;
import dev.lanternfish.engine.job.Schedules;
import dev.lanternfish.engine.notify.Notification;
import dev.lanternfish.engine.query.StatementScope;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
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

  private static @Nullable String joined(List<String> names) {
    return Strings.emptyToNull(String.join(", ", names));
  }
}
