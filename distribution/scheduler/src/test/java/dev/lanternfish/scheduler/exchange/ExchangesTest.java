package dev.lanternfish.scheduler.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.memory.MemoryPool;
import dev.lanternfish.exec.memory.TaskMemory;
import dev.lanternfish.net.Link;
import dev.lanternfish.net.PeerLostException;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.net.RpcServer;
import dev.lanternfish.net.Transport;
import dev.lanternfish.scheduler.protocol.TaskSpec;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One stream between two nodes on real sockets, whose messages a test can drop. */
@Timeout(60)
class ExchangesTest {
  private static final List<SqlType> TYPES = List.of(SqlType.BIGINT);
  private static final Duration SOON = Duration.ofSeconds(10);

  @AutoClose private final Transport transport = new Transport("test", 1);
  private final RpcServer sending = node("sender");
  private final RpcServer reading = node("reader");
  private final TaskMemory memory = new MemoryPool(1 << 20).account("q", false);
  private final RemoteOutlet outlet = new Exchanges(reading).openOutlet(1, 1, 1, memory.reserve());

  @AfterEach
  void stop() {
    sending.close();
    reading.close();
  }

  @Test
  void aWholeStreamEndsAndOutlivesItsLink() {
    RemoteInlet inlet = sendThreePages(-1);
    inlet.finishWriter();
    inlet.delivered().join();
    reading.disconnect(sending.self());
    assertThat(Stream.generate(outlet::poll).takeWhile(Objects::nonNull)).hasSize(3);
    assertThat(outlet.isDrained()).isTrue();
    assertThat(outlet.broken()).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aStreamThatLacksAPageFailsItsReaderAtTheGap(int lost) {
    sendThreePages(lost).finishWriter();
    assertThat(outlet.broken()).succeedsWithin(SOON).isInstanceOf(PeerLostException.class);
    assertThat(Stream.generate(outlet::poll).takeWhile(Objects::nonNull)).hasSize(lost - 1);
    assertThat(outlet.isDrained()).isFalse();
  }

  @Test
  void aCutFailsTheReaderAsWellAsTheSender() {
    RemoteInlet inlet = sendThreePages(-1);
    outlet.ready().join();
    reading.disconnect(sending.self());
    assertThat(outlet.broken()).succeedsWithin(SOON).isInstanceOf(PeerLostException.class);
    assertThat(inlet.delivered()).failsWithin(SOON);
  }

  /** Pages are numbered from 1, after the message that opens the stream. */
  private RemoteInlet sendThreePages(int lost) {
    Rpc lossy =
        Reflection.newProxy(
            Rpc.class,
            (_, method, arguments) -> {
              Object result = method.invoke(sending, arguments);
              return result instanceof Link link ? dropping(link, lost) : result;
            });
    RemoteInlet inlet =
        new Exchanges(lossy)
            .createInlet(new TaskSpec.Target(reading.self(), 1, 1 << 20, 0), 1, memory.reserve());
    inlet.open();
    for (long value = 1; value <= 3; value++) {
      inlet.add(Values.page(TYPES, List.of(List.of(value))));
    }
    return inlet;
  }

  private static Link dropping(Link link, int lost) {
    var sent = new AtomicInteger();
    return lost < 0
        ? link
        : Reflection.newProxy(
            Link.class,
            (_, method, arguments) ->
                method.getName().equals("send") && sent.getAndIncrement() == lost
                    ? null
                    : method.invoke(link, arguments));
  }

  private RpcServer node(String name) {
    return RpcServer.start(transport, new RpcServer.Config(name, "127.0.0.1", null, 0, "secret"));
  }
}
