package dev.lanternfish.exec.driver;

import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.OperatorContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A chain of operators. Each of its drivers runs a copy of the chain on its share of the rows. */
public final class Pipeline {
  /** A fair minimum for an operator that holds rows and can spill them. */
  public static final long HOLDING_BYTES = 1 << 20;

  /**
   * One link of the chain.
   *
   * @param node the position in its fragment of the plan node whose output this is, or negative
   */
  public record Step(long minimumBytes, Function<OperatorContext, Operator> create, int node) {}

  private static final int ALREADY_COUNTED = -2;

  private final int drivers;
  private final List<Step> steps = new ArrayList<>();

  public Pipeline(int drivers) {
    this.drivers = drivers;
  }

  public int drivers() {
    return drivers;
  }

  /** Adds an operator that holds no more than the page it is working on. */
  public Pipeline then(Function<OperatorContext, Operator> create) {
    return then(0, create);
  }

  /**
   * Adds an operator. Every driver's operators are created before any of them runs.
   *
   * @param minimumBytes what each copy's reservation can always grow to
   */
  public Pipeline then(long minimumBytes, Function<OperatorContext, Operator> create) {
    steps.add(new Step(minimumBytes, create, -1));
    return this;
  }

  public List<Step> steps() {
    return List.copyOf(steps);
  }

  public long minimumBytes() {
    return drivers * steps.stream().mapToLong(Step::minimumBytes).sum();
  }

  /** Says that the last operator only passes on rows that have been counted for their node. */
  public Pipeline alreadyCounted() {
    countAs(ALREADY_COUNTED);
    return this;
  }

  public void countAs(int node) {
    Step last = steps.getLast();
    if (last.node() != -1) {
      return;
    }
    steps.set(steps.size() - 1, new Step(last.minimumBytes(), last.create(), node));
  }
}
