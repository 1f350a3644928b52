package dev.lanternfish.engine.admin;

import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.CatalogEntry;
import dev.lanternfish.catalog.NotifierEntry;
import dev.lanternfish.catalog.settings.Options;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.job.JobNotices;
import dev.lanternfish.engine.notify.Notification;
import dev.lanternfish.engine.notify.Webhooks;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.sql.statement.AccessStatement;
import java.util.Map;

/** Creates, alters and drops notifiers. */
record NotifierCommands(StatementScope scope) {
  String create(AccessStatement.CreateNotifier create) {
    if (!scope.skipsExisting(create.ifNotExists(), NotifierEntry.KEYSPACE, create.name())) {
      var entry =
          new NotifierEntry(
              create.name(), variable(create.options()), Access.ownedBy(CatalogEntry.OWNER));
      scope.change(catalog -> catalog.create(NotifierEntry.KEYSPACE, entry.name(), entry));
    }
    return "CREATE NOTIFIER";
  }

  String alter(AccessStatement.AlterNotifier alter) {
    String variable = variable(alter.options());
    scope.change(
        catalog ->
            catalog.update(
                NotifierEntry.KEYSPACE,
                alter.name(),
                old -> new NotifierEntry(old.name(), variable, old.access())));
    return "ALTER NOTIFIER";
  }

  /** The variable may come with the coordinators' next start, so its lack is only a warning. */
  private String variable(Map<String, String> options) {
    var given = new Options("notifier", options);
    String variable = given.required("url_env", Options::variableName);
    given.rejectUnknown();
    Webhooks.fault(System.getenv(), variable)
        .ifPresent(fault -> scope.caller().notice(Notice.warning(SqlState.WARNING, fault)));
    return variable;
  }

  String drop(AccessStatement.DropNotifier drop) {
    String name = drop.name();
    if (!scope.skipsMissing(drop.ifExists(), NotifierEntry.KEYSPACE, name)) {
      scope.change(
          catalog -> {
            catalog.remove(NotifierEntry.KEYSPACE, name);
            if (JobNotices.userOf(catalog, name).orElse(null) instanceof String job) {
              throw new SqlException(
                  SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                  "cannot drop notifier \"%s\" because job \"%s\" names it".formatted(name, job));
            }
            Notification.remove(catalog, Notification.unsent(catalog, name));
          });
    }
    return "DROP NOTIFIER";
  }
}
