package dev.lanternfish.exec.call;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.proxy.Proxy;
import io.airlift.slice.Slice;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Answers for one call site where its learned proxy is sure. The answer store never sees these. */
final class ProxyClassifier {
  private final CallSite site;
  private final CompletableFuture<Proxy> proxy;
  private final Set<Answer> own = Collections.newSetFromMap(new IdentityHashMap<>());
  private List<Answer.Value> answers = List.of();
  private @Nullable ToIntFunction<Slice> classifier;

  ProxyClassifier(CallSite site, CompletableFuture<Proxy> proxy) {
    this.site = site;
    this.proxy = proxy;
  }

  CompletableFuture<?> loaded() {
    return proxy;
  }

  /** Null if the model must be asked. Call it only once the proxy has been loaded. */
  @Nullable Answer guess(List<Object> arguments) {
    if (classifier == null) {
      if (proxy.isCompletedExceptionally()) {
        throw SqlException.from(proxy.exceptionNow());
      }
      classifier = proxy.resultNow().classifier();
      answers =
          Proxy.labels(site.function().question(arguments.subList(1, arguments.size()))).stream()
              .map(Answer.Value::new)
              .toList();
      own.addAll(answers);
    }
    int label = classifier.applyAsInt((Slice) arguments.getFirst());
    return label == Proxy.UNSURE ? null : answers.get(label);
  }

  boolean gave(@Nullable Answer answer) {
    return own.contains(answer);
  }
}
