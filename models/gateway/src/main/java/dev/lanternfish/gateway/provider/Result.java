package dev.lanternfish.gateway.provider;

import dev.lanternfish.core.model.Answer;

/** What a reply says about one input. */
public sealed interface Result {
  /** A checked answer, in the stored form of its question's shape. */
  record Value(byte[] bytes) implements Result {}

  record Failure(Answer.Reason reason, String message) implements Result {}
}
