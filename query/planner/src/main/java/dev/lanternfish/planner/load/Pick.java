package dev.lanternfish.planner.load;

/** One place where a statement prefers some rows of the new files to others. */
record Pick(End end, Among among) {
  enum End {
    LEAST,
    GREATEST;

    End opposite() {
      return this == LEAST ? GREATEST : LEAST;
    }
  }

  enum Among {
    /** Whole files or folders. */
    FILES,
    /** Rows, by their own values. */
    ROWS,
    /** Rows that share a value of their own, by another. */
    VERSIONS,
    /** Such rows, by their files. */
    COPIES
  }

  boolean isForEachKey() {
    return among == Among.VERSIONS || among == Among.COPIES;
  }

  /** The same among the rows that share a value of their own. */
  Pick forEachKey() {
    return isForEachKey()
        ? this
        : new Pick(end, among == Among.FILES ? Among.COPIES : Among.VERSIONS);
  }

  /** The same, if only the paths of the picked rows are used. */
  Pick ofFiles() {
    return among == Among.ROWS ? new Pick(end, Among.FILES) : this;
  }

  Pick ofRows() {
    return among == Among.FILES ? new Pick(end, Among.ROWS) : this;
  }
}
