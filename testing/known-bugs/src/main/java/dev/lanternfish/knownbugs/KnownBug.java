package dev.lanternfish.knownbugs;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behaviour, and is expected to fail until its bug is fixed.
 * The test still runs. The failure that it names is reported as a skip, and its success as a
 * failure, so that a fix must remove the mark.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /** The bug's id, as in journal/bugs and docs/known-issues.md. */
  String value();

  /**
   * A regular expression for a part of the failure's class and message, in which each run of white
   * space is one space. Any other failure fails the test.
   */
  String failure();

  /** Whether timing can hide the bug. Then a success proves nothing, and is a skip too. */
  boolean intermittent() default false;
}
