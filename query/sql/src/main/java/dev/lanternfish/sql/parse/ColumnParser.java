package dev.lanternfish.sql.parse;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.sql.parse.ExpressionParser.Precedence;
import dev.lanternfish.sql.statement.Alteration;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.TableElement;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Column definitions, and the actions of ALTER TABLE. */
final class ColumnParser {
  /** Nothing enforces these, so accepting them would promise what does not hold. */
  private static final Set<String> CONSTRAINTS =
      Keywords.words("constraint primary unique check references foreign");

  private static final Set<String> LIKE_OPTIONS =
      Keywords.words(
          "comments compression constraints defaults generated identity indexes statistics storage");

  private final Tokens tokens;
  private final ExpressionParser expressions;

  ColumnParser(Tokens tokens, ExpressionParser expressions) {
    this.tokens = tokens;
    this.expressions = expressions;
  }

  TableElement element() {
    if (!tokens.accept("like")) {
      return definition();
    }
    QualifiedName source = tokens.qualifiedName();
    Set<String> included = new HashSet<>();
    while (tokens.at("including") || tokens.at("excluding")) {
      boolean including = tokens.next().is("including");
      if (!tokens.at("all") && !tokens.peek().isIn(LIKE_OPTIONS)) {
        throw tokens.syntaxError();
      }
      Set<String> named = tokens.accept("all") ? LIKE_OPTIONS : Set.of(tokens.next().text());
      included.removeAll(named);
      included.addAll(including ? named : Set.of());
    }
    return new TableElement.Like(
        source, included.contains("defaults"), included.contains("comments"));
  }

  private ColumnDefinition definition() {
    refuseConstraint();
    String name = tokens.name();
    SqlType type = TypeParser.type(tokens).resolve();
    boolean notNull = false;
    String defaultSql = null;
    while (true) {
      if (tokens.accept("not", "null")) {
        notNull = true;
      } else if (defaultSql == null && tokens.accept("default")) {
        defaultSql = defaultSql();
      } else if (!tokens.accept("null")) {
        refuseConstraint();
        tokens.refuseAny(Set.of("generated", "collate"), "a column with");
        return new ColumnDefinition(name, type, notNull, defaultSql);
      }
    }
  }

  /** One action, which may set several of a column's options. */
  List<Alteration> alterations() {
    if (!action("alter")) {
      return List.of(alteration());
    }
    String name = tokens.name();
    Map<String, @Nullable String> options = new TreeMap<>();
    if (tokens.at("set", "(") && tokens.accept("set")) {
      options.putAll(OptionParser.options(tokens));
    } else if (tokens.accept("reset")) {
      tokens
          .parenthesized(() -> tokens.list(tokens::label))
          .forEach(option -> options.put(option, null));
    } else {
      return List.of(alterColumn(name));
    }
    // In this order a rule comes before its release.
    return options.entrySet().stream()
        .map(option -> columnOption(name, option.getKey(), option.getValue()))
        .toList();
  }

  private static Alteration columnOption(String column, String option, @Nullable String value) {
    return switch (option) {
      case "models" -> new Alteration.SetColumnModels(column, value);
      case "released_by" -> new Alteration.SetColumnRelease(column, value);
      default ->
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "a column has no option \"%s\", only models and released_by".formatted(option));
    };
  }

  private Alteration alteration() {
    if (tokens.accept("rename", "to")) {
      return new Alteration.Rename(tokens.name());
    }
    if (tokens.accept("owner", "to")) {
      tokens.refuseAny(Set.of("current_user", "current_role", "session_user"), "the owner");
      return new Alteration.SetOwner(tokens.name());
    }
    if (tokens.at("set", "(") && tokens.accept("set")) {
      return new Alteration.SetOptions(OptionParser.options(tokens));
    }
    if (tokens.accept("reset", "(", "locations", ")")) {
      return new Alteration.ResetLocations();
    }
    for (String verb : List.of("enable", "disable")) {
      if (tokens.accept(verb, "row", "level", "security")) {
        return new Alteration.EnableRowSecurity(verb.equals("enable"));
      }
    }
    if (tokens.at("force") || tokens.at("no", "force")) {
      boolean forced = !tokens.accept("no");
      tokens.expect("force", "row", "level", "security");
      return new Alteration.ForceRowSecurity(forced);
    }
    if (action("rename")) {
      String name = tokens.name();
      tokens.expect("to");
      return new Alteration.RenameColumn(name, tokens.name());
    }
    if (action("add")) {
      boolean ifNotExists = tokens.accept("if", "not", "exists");
      return new Alteration.AddColumn(definition(), ifNotExists);
    }
    if (action("drop")) {
      boolean ifExists = tokens.accept("if", "exists");
      String name = tokens.name();
      return new Alteration.DropColumn(
          name, ifExists, !tokens.accept("restrict") && tokens.accept("cascade"));
    }
    tokens.refuseAny(
        Keywords.words(
            "set reset enable disable attach detach cluster inherit replica validate immutable stable volatile strict security cost parallel called returns leakproof"),
        "ALTER ...");
    throw tokens.syntaxError();
  }

  private boolean action(String verb) {
    boolean found = tokens.accept(verb);
    if (found) {
      tokens.accept("column");
      refuseConstraint();
    }
    return found;
  }

  private Alteration alterColumn(String name) {
    if (tokens.accept("set", "default")) {
      return new Alteration.SetDefault(name, defaultSql());
    }
    if (tokens.accept("drop", "default")) {
      return new Alteration.SetDefault(name, null);
    }
    boolean notNull = tokens.accept("set", "not", "null");
    if (notNull || tokens.accept("drop", "not", "null")) {
      return new Alteration.SetNotNull(name, notNull);
    }
    tokens.accept("set", "data");
    tokens.expect("type");
    SqlType type = TypeParser.type(tokens).resolve();
    tokens.refuseAny(Set.of("using"), "ALTER COLUMN ... TYPE ...");
    return new Alteration.SetColumnType(name, type);
  }

  private String defaultSql() {
    Token first = tokens.peek();
    expressions.tighterThan(Precedence.NOT);
    return tokens.textFrom(first);
  }

  private void refuseConstraint() {
    if (tokens.peek().isIn(CONSTRAINTS)) {
      throw SqlException.unsupported("a constraint other than NOT NULL");
    }
  }
}
