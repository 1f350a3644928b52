package dev.lanternfish.sql;

import dev.lanternfish.sql.statement.FunctionDefinition;
import dev.lanternfish.sql.syntax.QualifiedName;

/**
 * A function that a user made.
 *
 * @param written the schema that the call named, if any, and the signature
 * @param signature where it is kept
 */
public record UserFunction(
    QualifiedName written, QualifiedName signature, FunctionDefinition definition) {}
