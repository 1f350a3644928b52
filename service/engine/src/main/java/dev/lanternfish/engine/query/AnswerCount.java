package dev.lanternfish.engine.query;

/**
 * Bounds on the answers behind a view's rows, for {@code max_model_failure_rate}. A full refresh
 * counts them. A later one cannot tell how many the rows had that it removes.
 */
record AnswerCount(long least, long most) {
  static final AnswerCount NONE = new AnswerCount(0, 0);
  static final AnswerCount UNKNOWN = new AnswerCount(0, Long.MAX_VALUE / 2);

  AnswerCount plus(long answers) {
    return new AnswerCount(least + answers, most + answers);
  }

  AnswerCount minusUpTo(long answers) {
    return new AnswerCount(Math.max(0, least - answers), most);
  }

  boolean surelyAllows(long failures, double rate) {
    return failures == 0 || (double) failures / least <= rate;
  }
}
