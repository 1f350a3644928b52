package dev.lanternfish.sql;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import java.util.List;

/** A statement's parameter types and result columns. A write has no columns. */
public record Description(List<SqlType> parameterTypes, List<Column> columns) {}
