package dev.lanternfish.gateway.batch;

/** Why a step of a batch failed. Its message quotes no row and no key. */
public final class BatchException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public enum Kind {
    /** No batch was created, and the step is worth another try. */
    TRANSIENT,
    /** A batch may have been created. */
    IN_DOUBT,
    /** The provider does not have it. */
    MISSING,
    /** No batch was created, and another try would fail too. */
    REFUSED
  }

  private final Kind kind;

  public BatchException(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }
}
