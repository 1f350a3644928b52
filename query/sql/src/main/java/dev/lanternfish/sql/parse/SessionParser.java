package dev.lanternfish.sql.parse;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.SessionStatement;
import dev.lanternfish.sql.statement.Statement;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Statements about settings, cursors and prepared statements. */
final class SessionParser {
  private static final Set<String> NOT_FORWARD =
      Keywords.words("prior first last absolute relative backward -");

  private final Tokens tokens;
  private final Supplier<DataStatement.Query> query;

  SessionParser(Tokens tokens, Supplier<DataStatement.Query> query) {
    this.tokens = tokens;
    this.query = query;
  }

  Optional<Statement> statement() {
    if (tokens.accept("set")) {
      return Optional.of(set());
    }
    if (tokens.accept("discard", "plans") || tokens.accept("discard", "sequences")) {
      return Optional.of(new SessionStatement.NothingToDo("DISCARD", List.of()));
    }
    if (tokens.accept("reset", "role") || tokens.accept("reset", "session", "authorization")) {
      return Optional.of(new SessionStatement.ResetSetting("role"));
    }
    if (tokens.accept("reset")) {
      return Optional.of(new SessionStatement.ResetSetting(settingOrAll()));
    }
    if (tokens.accept("show")) {
      return Optional.of(new SessionStatement.Show(settingOrAll()));
    }
    if (tokens.accept("discard", "all")) {
      return Optional.of(new SessionStatement.DiscardAll());
    }
    if (tokens.accept("discard", "temp") || tokens.accept("discard", "temporary")) {
      return Optional.of(new SessionStatement.DiscardTemporary());
    }
    if (tokens.accept("unlisten", "*")) {
      return Optional.of(new SessionStatement.NothingToDo("UNLISTEN", List.of()));
    }
    if (tokens.acceptAny("analyze", "analyse")) {
      return Optional.of(analyze());
    }
    if (tokens.accept("deallocate")) {
      tokens.accept("prepare");
      return Optional.of(new SessionStatement.Deallocate(nameOrAll()));
    }
    if (tokens.accept("declare")) {
      return Optional.of(declare());
    }
    if (tokens.at("fetch") || tokens.at("move")) {
      return Optional.of(fetch(tokens.next().is("move")));
    }
    if (tokens.accept("close")) {
      return Optional.of(new SessionStatement.CloseCursor(nameOrAll()));
    }
    return Optional.empty();
  }

  private Statement set() {
    boolean local = !tokens.accept("session") && tokens.accept("local");
    if (tokens.accept("authorization", "default")) {
      return new SessionStatement.SetSetting("role", null, local);
    }
    tokens.refuseAny(Set.of("authorization", "constraints"), "SET");
    if (tokens.accept("role")) {
      boolean toDefault = tokens.acceptAny("to", "=") && tokens.accept("default");
      return new SessionStatement.SetSetting(
          "role", toDefault ? null : OptionParser.value(tokens), local);
    }
    if (tokens.accept("time", "zone")) {
      tokens.refuseAny(Set.of("interval"), "SET TIME ZONE");
      String zone = tokens.acceptAny("local", "default") ? null : OptionParser.value(tokens);
      return new SessionStatement.SetSetting("timezone", zone, local);
    }
    if (tokens.accept("synchronize_seqscans")) {
      OptionParser.settingValue(tokens, "synchronize_seqscans");
      return new SessionStatement.NothingToDo("SET", List.of());
    }
    if (tokens.at("row_security")) {
      // pg_dump sets it. A dump would lack the models, jobs and column rules, yet look like a
      // backup.
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "row_security is not supported, nor is pg_dump: use \"lanternfish backup\", or COPY ... TO for a table");
    }
    if (tokens.accept("schema")) {
      return new SessionStatement.SetSetting(
          "search_path", QualifiedName.quoted(tokens.string()), local);
    }
    if (tokens.accept("names")) {
      return new SessionStatement.SetSetting("client_encoding", OptionParser.value(tokens), local);
    }
    String name = OptionParser.settingName(tokens);
    return new SessionStatement.SetSetting(name, OptionParser.settingValue(tokens, name), local);
  }

  /** Statistics are written with each file, so they are never stale. */
  private Statement analyze() {
    if (tokens.at("(")) {
      OptionParser.options(tokens);
    }
    tokens.accept("verbose");
    return new SessionStatement.NothingToDo(
        "ANALYZE",
        tokens.atStatementEnd()
            ? List.of()
            : tokens.list(
                () -> {
                  QualifiedName name = tokens.qualifiedName();
                  tokens.optionalNames();
                  return name;
                }));
  }

  private Statement declare() {
    String name = tokens.name();
    tokens.acceptAny("insensitive", "asensitive");
    tokens.accept("no", "scroll");
    tokens.refuseAny(Set.of("binary", "scroll"), "DECLARE ...");
    tokens.expect("cursor");
    boolean withHold = !tokens.accept("without", "hold") && tokens.accept("with", "hold");
    tokens.expect("for");
    return new SessionStatement.DeclareCursor(name, query.get(), withHold);
  }

  private Statement fetch(boolean discard) {
    tokens.acceptAny("next", "forward");
    if (tokens.peek().isIn(NOT_FORWARD) || tokens.peek().text().equals("0")) {
      throw SqlException.unsupported("moving a cursor other than forward");
    }
    long count =
        tokens.accept("all") ? Long.MAX_VALUE : tokens.at(Token.Type.NUMBER) ? tokens.integer() : 1;
    tokens.acceptAny("from", "in");
    return new SessionStatement.Fetch(tokens.name(), count, discard);
  }

  private @Nullable String settingOrAll() {
    return tokens.accept("all") ? null : OptionParser.settingName(tokens);
  }

  private @Nullable String nameOrAll() {
    return tokens.accept("all") ? null : tokens.name();
  }
}
