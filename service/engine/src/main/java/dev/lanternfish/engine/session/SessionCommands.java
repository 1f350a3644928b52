package dev.lanternfish.engine.session;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.catalog.RoleEntry;
import dev.lanternfish.catalog.RoleNeed;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.catalog.settings.Settings;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.ddl.RelationCommands;
import dev.lanternfish.engine.query.Result;
import dev.lanternfish.engine.query.RowStream;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.pgwire.Session;
import dev.lanternfish.sql.ParsedStatement;
import dev.lanternfish.sql.parse.SqlParser;
import dev.lanternfish.sql.statement.SessionStatement;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The statements about a session's own settings, cursors and prepared statements. */
final class SessionCommands {
  private static final List<Column> ALL_SETTINGS =
      List.of(new Column("name", SqlType.TEXT), new Column("setting", SqlType.TEXT));

  private final EngineSession session;
  private final TransactionBlock transaction;

  SessionCommands(EngineSession session, TransactionBlock transaction) {
    this.session = session;
    this.transaction = transaction;
  }

  /** The columns of a statement that returns rows. */
  Optional<List<Column>> columns(SessionStatement statement) {
    return switch (statement) {
      case SessionStatement.Show show -> Optional.of(show(show).columns());
      case SessionStatement.Fetch fetch when !fetch.discard() ->
          Optional.of(session.portals().get(fetch.cursor()).cursor().rows().columns());
      default -> Optional.empty();
    };
  }

  Result run(StatementScope scope, SessionStatement statement) {
    return switch (statement) {
      case SessionStatement.SetSetting set -> {
        set(Setting.named(set.name()), set.value(), set.local());
        yield new Result.Command("SET");
      }
      case SessionStatement.ResetSetting reset -> {
        if (reset.name() == null) {
          transaction.resetSettings();
        } else {
          set(Setting.named(reset.name()), null, false);
        }
        yield new Result.Command("RESET");
      }
      case SessionStatement.Show show -> show(show);
      case SessionStatement.NothingToDo idle -> {
        idle.relations().forEach(name -> scope.names().require(name));
        yield new Result.Command(idle.tag());
      }
      case SessionStatement.DiscardAll _ -> discardAll(scope);
      case SessionStatement.DiscardTemporary _ -> {
        RelationCommands.dropContents(scope.transaction(), scope.names().temporarySchema());
        yield new Result.Command("DISCARD TEMP");
      }
      case SessionStatement.Deallocate deallocate -> {
        session.statements().close(deallocate.name());
        yield new Result.Command(deallocate.name() == null ? "DEALLOCATE ALL" : "DEALLOCATE");
      }
      case SessionStatement.DeclareCursor declare -> declare(scope, declare);
      case SessionStatement.Fetch fetch -> fetch(fetch);
      case SessionStatement.CloseCursor close -> {
        session.portals().close(close.name());
        yield new Result.Command(close.name() == null ? "CLOSE CURSOR ALL" : "CLOSE CURSOR");
      }
    };
  }

  private void set(Setting setting, @Nullable String value, boolean local) {
    if (setting != Setting.ROLE) {
      transaction.set(setting, value, local);
    } else if (value == null || value.equals(Setting.NO_ROLE)) {
      transaction.setRole(null, local);
    } else {
      transaction.setRole(permittedRole(value), local);
    }
  }

  /** It takes no snapshot, so a transaction can still choose its isolation level. */
  private RoleEntry permittedRole(String name) {
    CatalogView catalog =
        transaction.snapshot().ifTaken().isPresent()
            ? session.definitions()
            : new CatalogView(session.newestCatalog());
    RoleEntry role =
        catalog
            .get(Keyspace.ROLES, name)
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        String.valueOf(Keyspace.ROLES.missing(name).getMessage())));
    new RoleNeed(session.loginName(), new RequiredPrivilege.ActsAs(name)).check(catalog);
    return role;
  }

  private Result.Rows show(SessionStatement.Show show) {
    Settings settings = transaction.settings();
    if (show.name() == null) {
      return Result.Rows.of(
          ALL_SETTINGS,
          Arrays.stream(Setting.values())
              .map(each -> List.of(each.sqlName(), settings.get(each)))
              .toList(),
          "SHOW");
    }
    Setting setting = Setting.named(show.name());
    return Result.Rows.of(
        List.of(new Column(setting.sqlName(), SqlType.TEXT)),
        List.of(List.of(settings.get(setting))),
        "SHOW");
  }

  private Result discardAll(StatementScope scope) {
    if (transaction.status() != Session.Status.IDLE) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
    }
    session.statements().close(null);
    session.portals().removeIf(Portal::isHeld);
    transaction.resetSettings();
    transaction.setRole(null, false);
    RelationCommands.dropContents(scope.transaction(), scope.names().temporarySchema());
    return new Result.Command("DISCARD ALL");
  }

  private Result declare(StatementScope scope, SessionStatement.DeclareCursor declare) {
    if (!declare.withHold()) {
      transaction.requireExplicit("DECLARE CURSOR");
    }
    String sql = declare.query().sql();
    var portal =
        new Portal(
            new ParsedStatement(declare.query(), sql, SqlParser.countTokens(sql)),
            scope.parameters(),
            null);
    if (declare.withHold()) {
      portal.holdOnceCommitted();
    }
    session.portals().add(declare.name(), portal, portal.bytes(), false);
    session.runner().declare(portal, declare.query());
    if (declare.withHold()) {
      requireNonNull(portal.tracked()).whenEnded(transaction.snapshot().work().holdFiles()::close);
    }
    return new Result.Command("DECLARE CURSOR");
  }

  private Result fetch(SessionStatement.Fetch fetch) {
    Portal portal = session.portals().get(fetch.cursor());
    RowStream rows = session.runner().fetch(portal, fetch.count());
    if (!fetch.discard()) {
      return new Result.Rows(portal.cursor().rows().columns(), rows, "FETCH %d");
    }
    return new Result.Command("MOVE " + rows.discard());
  }
}
