package dev.lanternfish.plan;

import dev.lanternfish.core.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate function over columns of a group's rows.
 *
 * @param function PostgreSQL's name; {@code count} with no arguments is {@code count(*)}. An
 *     ordered-set function has its WITHIN GROUP column as the first argument and in {@code
 *     orderBy}, and then its direct arguments, which are the same in all rows of a group.
 * @param filter a boolean column; rows where it is not true are left out
 * @param stateType the type of the column that carries a partial result
 */
public record AggregateCall(
    String function,
    List<Integer> arguments,
    List<SqlType> argumentTypes,
    boolean distinct,
    @Nullable Integer filter,
    List<SortKey> orderBy,
    SqlType type,
    SqlType stateType) {}
