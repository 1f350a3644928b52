package dev.lanternfish.knownbugs;

import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.AfterTestExecutionCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.opentest4j.TestAbortedException;

/** Inverts the result of a {@link KnownBug} test. Its set-up and clean-up must still succeed. */
final class ExpectedFailure implements TestExecutionExceptionHandler, AfterTestExecutionCallback {
  @Override
  public void handleTestExecutionException(ExtensionContext context, Throwable failure) {
    KnownBug bug = mark(context);
    String text = failure.toString().replaceAll("\\s+", " ");
    if (!Pattern.compile(bug.failure()).matcher(text).find()) {
      throw new AssertionError(
          "Known bug %s fails with \"%s\", but this is %s"
              .formatted(bug.value(), bug.failure(), text),
          failure);
    }
    throw new TestAbortedException("Known bug %s: %s".formatted(bug.value(), text), failure);
  }

  @Override
  public void afterTestExecution(ExtensionContext context) {
    if (context.getExecutionException().isPresent()) {
      return;
    }
    KnownBug bug = mark(context);
    if (bug.intermittent()) {
      throw new TestAbortedException("Known bug %s did not show this time".formatted(bug.value()));
    }
    throw new AssertionError(
        "The test passed. If %s is fixed, remove its @KnownBug.".formatted(bug.value()));
  }

  private static KnownBug mark(ExtensionContext context) {
    return context.getRequiredTestMethod().getAnnotation(KnownBug.class);
  }
}
