package dev.lanternfish.sql.bind;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.PromptArgument;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.FileFunctions;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.BinderCatalog;
import dev.lanternfish.sql.syntax.Expression.Call;
import java.util.List;

/** {@code read_file}, and the attachments of model calls. */
final class AttachmentBinder {
  static final String ARGUMENT = "attachments";

  private static final SqlType LIST = SqlType.arrayOf(SqlType.BYTEA);

  private final Scope scope;
  private final Typing typing;

  AttachmentBinder(Scope scope) {
    this.scope = scope;
    typing = scope.typing();
  }

  /** Refuses every name of {@link FileFunctions} but read_file. */
  Term readFile(String function, List<Term> arguments) {
    boolean several = !arguments.isEmpty() && arguments.getLast().type().kind() == Kind.ARRAY;
    SqlType paths = several ? SqlType.arrayOf(SqlType.TEXT) : SqlType.TEXT;
    if (!function.equals(FileFunctions.READ)
        || !Typing.fit(arguments, List.of(SqlType.TEXT, paths))) {
      throw CallBinder.undefined(function, arguments);
    }
    String name = typing.constantText(arguments.getFirst(), "a location's name");
    if (name == null && !typing.isDescribing()) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "a location's name must not be null");
    }
    String url = name == null ? "" : urlOf(name);
    return new Term.Call(
        FileFunctions.READ,
        List.of(
            Terms.text(requireNonNullElse(name, "")),
            Terms.text(url),
            typing.argument(arguments.getLast(), paths)),
        several ? LIST : SqlType.BYTEA);
  }

  private String urlOf(String location) {
    BinderCatalog catalog = scope.environment().catalog();
    String url = catalog.locationUrl(location);
    if (scope.environment().stored() && !catalog.isLocationOpenToUser(location)) {
      scope.findings().noteHiddenSource();
    }
    return url;
  }

  /** A chat function's arguments, with its attachments joined to its text. */
  List<Term> attach(Call call, List<Term> arguments) {
    for (String other :
        List.of(
            "agreement",
            RecallBinder.SHARE,
            RecallBinder.EMBEDDING,
            PromptArgument.ON_OVERFLOW.sqlName())) {
      if (call.named().containsKey(other)) {
        throw SqlException.unsupported(other + " with attachments");
      }
    }
    Term given = scope.bind(requireNonNull(call.named().get(ARGUMENT)));
    SqlType type = given.type().kind() == Kind.ARRAY ? LIST : SqlType.BYTEA;
    if (!Typing.fit(List.of(given), List.of(type))) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "attachments must be bytea or bytea[], not %s: read_file(location, path) gives a file's bytes"
              .formatted(given.type().unbounded()));
    }
    return Terms.concat(
        List.of(input(arguments.getFirst(), typing.argument(given, type))),
        arguments.subList(1, arguments.size()));
  }

  /**
   * @param attachments of type bytea or bytea[]
   */
  static Term input(Term text, Term attachments) {
    Term list =
        attachments.type().equals(LIST)
            ? attachments
            : new Term.Special(Expr.Form.ARRAY, List.of(attachments), LIST);
    return new Term.Call(
        FileFunctions.INPUT,
        List.of(text, new Term.Call(FileFunctions.INLINE_SOURCE, List.of(list), LIST)),
        SqlType.BYTEA);
  }
}
