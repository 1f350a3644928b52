package dev.lanternfish.core.model;

import dev.lanternfish.core.SqlException;
import java.util.List;

/**
 * Gathers one site's calls into pages, which change threads whole, and so do their answers. One
 * thread at a time may use it.
 *
 * @param <R> what stands for a row. It travels with its call, so an answer cannot reach another.
 */
public interface CallPages<R> {
  /** Hears on any thread, often a network thread, so it only hands over. */
  interface Listener<R> {
    /** The rows come in any order, each at the position of its answer. */
    void answered(List<R> rows, List<Answer> answers);

    /** The whole statement must fail. It may hear this more than once. */
    void failed(SqlException error);
  }

  /** Any thread may use it, once its page has been sent. After the answer it does nothing. */
  interface OpenCall {
    OpenCall ENDED = new OpenCall() {};

    /** Races a call that holds up a result, if hedging and the LIMIT's allowance permit. */
    default void hedge() {}

    default void withdraw() {}
  }

  /**
   * @param arguments none null, and of the function's parameter types, except that a first argument
   *     of type text is a Slice of UTF-8 that never changes. A part of a larger array is copied.
   * @param key tells apart the random answers of rows with equal arguments
   */
  OpenCall add(R row, List<Object> arguments, RowKey key);

  /** Sends the calls that have been added, if there are any. */
  void send();
}
