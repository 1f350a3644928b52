package dev.lanternfish.sql.statement;

import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A function is kept among tables and views under its signature, such as {@code triage(text)}, so
 * that it is owned, granted, depended on and dropped as they are.
 */
public final class FunctionName {
  private static final String ANY_PARAMETERS = "(...)";

  private static final String TYPE =
      Arrays.stream(Kind.values())
          .filter(kind -> kind != Kind.ARRAY)
          .map(kind -> Pattern.quote(SqlType.of(kind).unbounded().toString()))
          .collect(Collectors.joining("|", "(", ")(\\[])?"));
  private static final Pattern SIGNATURE =
      Pattern.compile("(?s).+\\((\\.{3}|(" + TYPE + "(, )?)*)\\)");

  private FunctionName() {}

  public static QualifiedName of(QualifiedName name, List<SqlType> parameters) {
    return new QualifiedName(
        name.schema(),
        name.name()
            + parameters.stream()
                .map(type -> type.unbounded().toString())
                .collect(Collectors.joining(", ", "(", ")")));
  }

  /** Stands for the only function of that name. */
  public static QualifiedName unique(QualifiedName name) {
    return new QualifiedName(name.schema(), name.name() + ANY_PARAMETERS);
  }

  public static boolean isUnique(QualifiedName signature) {
    return signature.name().endsWith(ANY_PARAMETERS);
  }

  /** A table may be named {@code Sales (2026)}, but hardly with types there. */
  public static boolean isSignature(String name) {
    return SIGNATURE.matcher(name).matches();
  }

  /** The name by which it is called. */
  public static QualifiedName plain(QualifiedName signature) {
    String name = signature.name();
    return isSignature(name)
        ? new QualifiedName(signature.schema(), name.substring(0, name.lastIndexOf('(')))
        : signature;
  }
}
