package dev.lanternfish.core.type;

/** A named column of a table or a result. */
public record Column(String name, SqlType type) {}
