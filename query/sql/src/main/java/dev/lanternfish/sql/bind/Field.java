package dev.lanternfish.sql.bind;

import dev.lanternfish.plan.logical.Term;

/** A column under the name by which SQL may refer to it. */
record Field(String name, Term value) {}
