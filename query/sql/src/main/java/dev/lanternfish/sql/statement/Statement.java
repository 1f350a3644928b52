package dev.lanternfish.sql.statement;

/**
 * A parsed statement. Names are already folded as PostgreSQL folds them. Options are in the order
 * written, under lower-case keys; an option without a value is {@code "true"}, and a list in
 * parentheses is joined with commas.
 */
public sealed interface Statement
    permits DataStatement,
        SchemaStatement,
        ModelStatement,
        JobStatement,
        AccessStatement,
        SessionStatement,
        TransactionStatement,
        UtilityStatement {}
