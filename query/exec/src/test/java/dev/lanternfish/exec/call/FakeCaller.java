package dev.lanternfish.exec.call;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallPages;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelCaller;
import io.airlift.slice.Slice;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/** Answers after short random delays, so out of order, except for the texts that it holds. */
final class FakeCaller implements ModelCaller {
  private record Asked(int site, String text) {}

  final AtomicInteger closes = new AtomicInteger();
  private final Queue<Asked> asked = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> held = new ConcurrentLinkedQueue<>();
  private final Multiset<Integer> callsBySite = ConcurrentHashMultiset.create();
  private final Multiset<Integer> answersBySite = ConcurrentHashMultiset.create();
  private final Random random = new Random(1);
  private final BiFunction<CallSite, String, Answer> answers;

  /** A site whose answers are all free. */
  volatile int storedSite = -1;

  /** A site whose gateway gives no permits. */
  volatile int stalledSite = -1;

  private final AtomicLong heldBytes = new AtomicLong();
  private Predicate<String> holds = _ -> false;

  FakeCaller(BiFunction<CallSite, String, Answer> answers) {
    this.answers = answers;
  }

  synchronized void hold(Predicate<String> texts) {
    holds = texts;
  }

  synchronized void release() {
    holds = _ -> false;
    held.forEach(Runnable::run);
  }

  int calls() {
    return asked.size();
  }

  List<String> texts(int site) {
    return asked.stream().filter(each -> each.site() == site).map(Asked::text).toList();
  }

  @Override
  public <R> CallPages<R> open(CallSite site, CallPages.Listener<R> listener) {
    return new FuturePages<>(listener, arguments -> ask(site, arguments));
  }

  private synchronized CompletableFuture<Answer> ask(CallSite site, List<Object> arguments) {
    String text = ((Slice) arguments.getFirst()).toStringUtf8();
    asked.add(new Asked(site.id(), text.substring(0, Math.min(text.length(), 20))));
    callsBySite.add(site.id());
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    heldBytes.addAndGet(text.length());
    answer.whenComplete((_, _) -> heldBytes.addAndGet(-text.length()));
    Runnable reply =
        () ->
            answer.completeAsync(
                () -> {
                  answersBySite.add(site.id());
                  return answers.apply(site, text);
                },
                CompletableFuture.delayedExecutor(
                    random.nextInt(3000), MICROSECONDS, Runnable::run));
    if (holds.test(text)) {
      held.add(reply);
    } else {
      reply.run();
    }
    return answer;
  }

  @Override
  public long paidAnswers(CallSite site) {
    return site.id() == storedSite ? 0 : answersBySite.count(site.id());
  }

  @Override
  public void answeredByProxy(CallSite site, int rows) {}

  @Override
  public long unsent(CallSite site) {
    return site.id() == stalledSite ? callsBySite.count(site.id()) : 0;
  }

  @Override
  public long heldBytes() {
    return heldBytes.get();
  }

  @Override
  public void close() {
    closes.incrementAndGet();
  }
}
