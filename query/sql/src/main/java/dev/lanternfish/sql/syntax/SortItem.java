package dev.lanternfish.sql.syntax;

/** One part of an ORDER BY, with the default place of NULLs filled in. */
public record SortItem(Expression value, boolean descending, boolean nullsFirst) {}
