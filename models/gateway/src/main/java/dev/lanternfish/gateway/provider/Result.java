package dev.lanternfish.gateway.provider;

import dev.lanternfish.core.model.Answer;

/** What a reply says about one input. */
public sealed interface Result {
  /** A checked answer, in the stored form of its question's shape. */
  record Value(byte[] bytes) implements Result {}

  record Failure(Answer.Reason reason, String message) implements Result {
    /** The provider gave up enforcing the schema. A second try sometimes works, and more rarely. */
    public static final Failure SCHEMA_NOT_MET =
        new Failure(Answer.Reason.OFF_SCHEMA, "the model could not fit its answer to the schema");
  }
}
