package dev.lanternfish.expr.type;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Which types convert to which, and where. */
public final class Casts {
  /** Each converts implicitly to the later ones, and on assignment to the earlier. */
  private static final List<Kind> NUMBERS =
      List.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT, Kind.NUMERIC, Kind.REAL, Kind.DOUBLE);

  private static final List<Kind> MOMENTS = List.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);

  private Casts() {}

  public static boolean allowed(SqlType from, SqlType to, CastContext context) {
    CastContext least = leastContext(from, to);
    return least != null && least.compareTo(context) <= 0;
  }

  /** The expression as the given type, or an error if the context has no such cast. */
  public static Expr coerce(Expr expr, SqlType to, CastContext context) {
    if (expr.type().equals(to)) {
      return expr;
    }
    if (!allowed(expr.type(), to, context)) {
      throw new SqlException(
          context == CastContext.EXPLICIT ? SqlState.CANNOT_COERCE : SqlState.DATATYPE_MISMATCH,
          "cannot cast type " + expr.type().unbounded() + " to " + to.unbounded());
    }
    return new Expr.Special(
        context == CastContext.ASSIGNMENT ? Expr.Form.ASSIGN : Expr.Form.CAST, List.of(expr), to);
  }

  /**
   * The type that the branches of a CASE, a UNION or the like are cast to.
   *
   * @param construct its name, for the error
   */
  public static SqlType commonType(String construct, List<SqlType> types) {
    return findCommonType(types)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    construct
                        + " types "
                        + types.stream()
                            .filter(type -> type.kind() != Kind.UNKNOWN)
                            .map(type -> type.unbounded().toString())
                            .distinct()
                            .collect(Collectors.joining(" and "))
                        + " cannot be matched"));
  }

  public static Optional<SqlType> findCommonType(List<SqlType> types) {
    SqlType chosen = SqlType.UNKNOWN;
    for (SqlType type : types) {
      if (chosen.kind() == Kind.UNKNOWN) {
        chosen = type;
      } else if (type.kind() != Kind.UNKNOWN) {
        if (Category.of(type) != Category.of(chosen)) {
          return Optional.empty();
        }
        if (!Category.isPreferred(chosen)
            && isImplicit(chosen, type)
            && !isImplicit(type, chosen)) {
          chosen = type;
        }
      }
    }
    if (chosen.kind() == Kind.UNKNOWN) {
      return Optional.of(SqlType.TEXT);
    }
    SqlType common = types.stream().allMatch(chosen::equals) ? chosen : chosen.unbounded();
    return types.stream().allMatch(type -> isImplicit(type, common))
        ? Optional.of(common)
        : Optional.empty();
  }

  public static boolean isImplicit(SqlType from, SqlType to) {
    return allowed(from, to, CastContext.IMPLICIT);
  }

  private static boolean isWidening(List<Kind> ladder, Kind from, Kind to) {
    return ladder.contains(from) && ladder.indexOf(from) < ladder.indexOf(to);
  }

  private static @Nullable CastContext leastContext(SqlType source, SqlType target) {
    Kind from = source.kind();
    Kind to = target.kind();
    if (from == Kind.ARRAY && to == Kind.ARRAY) {
      return leastContext(source.elementType(), target.elementType());
    }
    if (from == to || from == Kind.UNKNOWN) {
      return CastContext.IMPLICIT;
    }
    if (Category.of(target) == Category.STRING) {
      boolean fromString = Category.of(source) == Category.STRING;
      return fromString && (from != Kind.NAME || to == Kind.TEXT)
          ? CastContext.IMPLICIT
          : CastContext.ASSIGNMENT;
    }
    if (Category.of(source) == Category.STRING) {
      return CastContext.EXPLICIT;
    }
    for (List<Kind> ladder : List.of(NUMBERS, MOMENTS)) {
      if (ladder.contains(from) && ladder.contains(to)) {
        return isWidening(ladder, from, to) ? CastContext.IMPLICIT : CastContext.ASSIGNMENT;
      }
    }
    return switch (from) {
      case SMALLINT, INTEGER, BIGINT ->
          to == Kind.OID
              ? CastContext.IMPLICIT
              : from == Kind.INTEGER && to == Kind.BOOLEAN ? CastContext.EXPLICIT : null;
      case OID -> to == Kind.INTEGER || to == Kind.BIGINT ? CastContext.ASSIGNMENT : null;
      case BOOLEAN -> to == Kind.INTEGER ? CastContext.EXPLICIT : null;
      case TIME -> to == Kind.INTERVAL ? CastContext.IMPLICIT : null;
      case TIMESTAMP, TIMESTAMPTZ, INTERVAL -> to == Kind.TIME ? CastContext.ASSIGNMENT : null;
      case JSON -> to == Kind.JSONB ? CastContext.ASSIGNMENT : null;
      case JSONB ->
          to == Kind.JSON
              ? CastContext.ASSIGNMENT
              : to == Kind.BOOLEAN || NUMBERS.contains(to) ? CastContext.EXPLICIT : null;
      default -> null;
    };
  }
}
