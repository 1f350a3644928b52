package dev.lanternfish.calls.flight;

/** Whether one call site has had values. Those of a model's other questions say nothing of it. */
final class Precedent {
  /** A question is marked as answered in so many of the shards that its first values fall in. */
  private static final int MARKS = 4;

  private boolean exists;
  private int marks;

  boolean exists() {
    return exists;
  }

  void found() {
    exists = true;
  }

  /** Notes a value that is being stored, and says whether a mark should go with it. */
  boolean stored() {
    exists = true;
    marks = Math.min(marks + 1, MARKS + 1);
    return marks <= MARKS;
  }
}
