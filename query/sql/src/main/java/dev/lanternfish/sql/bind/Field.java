package dev.lanternfish.sql.bind;

import dev.lanternfish.plan.logical.Term;

/** A column under the name by which SQL may refer to it. */
record Field(String name, Term value, Place place) {
  /** What gave a column its position among the others. */
  enum Place {
    /** The statement's text, or a definition in the catalog. */
    DECLARED,
    /** The order in which files show their columns. */
    BY_FILES,
    /** The same for {@code only_new}, whose files are others in each run. */
    BY_NEW_FILES
  }

  Field(String name, Term value) {
    this(name, value, Place.DECLARED);
  }

  Field withValue(Term other) {
    return new Field(name, other, place);
  }
}
