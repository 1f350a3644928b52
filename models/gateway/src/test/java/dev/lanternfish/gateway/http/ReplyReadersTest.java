package dev.lanternfish.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReplyReadersTest {
  private final EmbeddedChannel loop = new EmbeddedChannel();
  private final List<Runnable> threads = new ArrayList<>();
  private final ReplyReaders readers = new ReplyReaders(loop.eventLoop(), threads::add);
  private final Set<Exchange> open = new HashSet<>();

  private final class Request implements Exchange.Listener {
    final List<String> heard = new ArrayList<>();
    final Exchange exchange =
        new Exchange(
            new Target(URI.create("http://gateway.invalid"), Map.of()),
            new Post("chat", new byte[0], Integer.MAX_VALUE),
            this,
            () -> {},
            open,
            new Habits(""),
            readers);
    boolean readingFails;
    boolean wasRead;

    Request(int replyBytes) {
      exchange.onHangUp(() -> heard.add("hung up"));
      exchange.reply(new Reply(200, Duration.ZERO, false, new byte[replyBytes]));
    }

    @Override
    public Runnable readingOf(Reply reply) {
      return () -> {
        if (readingFails) {
          throw new IllegalStateException();
        }
        wasRead = true;
      };
    }

    @Override
    public void arrived() {
      heard.add("arrived");
    }

    @Override
    public void replied(Reply reply) {
      heard.add("replied");
    }

    @Override
    public void failed(String cause) {
      heard.add("failed");
    }

    @Override
    public void turnedAway() {
      heard.add("turned away");
    }

    @Override
    public void released() {
      heard.add("released");
    }
  }

  private void finishReading() {
    loop.runPendingTasks();
    threads.forEach(Runnable::run);
    threads.clear();
    loop.runPendingTasks();
  }

  @Test
  void aLoopThatKeepsUpWakesNoThread() {
    for (int turn = 0; turn < 100; turn++) {
      for (int i = 0; i < 20; i++) {
        assertThat(new Request(500).heard).containsExactly("arrived", "replied");
      }
      loop.runPendingTasks();
    }
    assertThat(threads).isEmpty();
  }

  @Test
  void eachRequestEndsOnceWhateverHappensWhileItsReplyIsRead() {
    Random random = new Random(1);
    int readElsewhere = 0;
    for (int turn = 0; turn < 200; turn++) {
      List<Request> requests = new ArrayList<>();
      Set<Request> aborted = new HashSet<>();
      for (int i = random.nextInt(100); i > 0; i--) {
        Request request = new Request(random.nextInt(4000));
        requests.add(request);
        request.readingFails = random.nextInt(100) == 0;
        if (open.contains(request.exchange) && random.nextInt(5) == 0) {
          request.exchange.abort();
          aborted.add(request);
        } else if (open.contains(request.exchange) && random.nextInt(5) == 0) {
          request.exchange.timeOut("late");
        }
      }
      Collections.shuffle(threads, random);
      finishReading();
      for (Request request : requests) {
        assertThat(request.heard)
            .containsExactly("arrived", aborted.contains(request) ? "released" : "replied");
        readElsewhere += request.wasRead ? 1 : 0;
      }
      assertThat(open).isEmpty();
    }
    assertThat(readElsewhere).isGreaterThan(5000);
  }

  @Test
  void repliesDoNotPileUpBehindSlowThreads() {
    for (int replyBytes : new int[] {200, 1 << 20}) {
      for (int i = 0; i < 200_000 / Math.sqrt(replyBytes); i++) {
        var _ = new Request(replyBytes);
      }
      assertThat(open.size()).isBetween(1, Math.min(512, (8 << 20) / replyBytes));
      finishReading();
      assertThat(open).isEmpty();
    }
  }
}
