package dev.lanternfish.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The writer against Netty's server, which enforces the windows and the header table. */
class Http2WriterTest {
  private final List<Integer> written = new ArrayList<>();
  private final List<Long> complaints = new ArrayList<>();
  private final Map<Integer, String> keys = new HashMap<>();
  private final Map<Integer, byte[]> bodies = new HashMap<>();
  private final EmbeddedChannel client =
      new EmbeddedChannel(new Http2Reader(new Client(), _ -> {}));
  private final Http2Writer<Integer> writer = new Http2Writer<>(client, written::add);
  private final Http2ConnectionHandler codec =
      new Http2ConnectionHandlerBuilder()
          .server(true)
          .initialSettings(new Http2Settings().maxHeaderListSize(100_000))
          .gracefulShutdownTimeoutMillis(0)
          .frameListener(new Server())
          .build();
  private final EmbeddedChannel server = new EmbeddedChannel(codec);

  @BeforeEach
  void connect() {
    writer.preface(Http2Settings.defaultSettings());
    exchange();
  }

  @AfterEach
  void close() {
    client.finishAndReleaseAll();
    server.finishAndReleaseAll();
    assertThat(complaints).isEmpty();
  }

  @Test
  void requestsOfAnySizeArriveWholeWhileTheServerChangesItsSettings() {
    Random random = new Random(1);
    int stream = 1;
    for (int round = 0; round < 60; round++) {
      change(
          new Http2Settings()
              .initialWindowSize(500 << random.nextInt(12))
              .headerTableSize(random.nextInt(3) * 2048));
      exchange();
      Map<Integer, byte[]> sent = new HashMap<>();
      String key = "k".repeat(1 << random.nextInt(17));
      for (int i = 0; i < 5; i++, stream += 2) {
        byte[] body = new byte[random.nextInt(1 << random.nextInt(20))];
        random.nextBytes(body);
        sent.put(stream, body);
        writer.request(stream, headers().add("key", key), body, stream);
      }
      exchange();

      assertThat(written).containsExactlyInAnyOrderElementsOf(sent.keySet());
      sent.forEach((id, body) -> assertThat(bodies.remove(id)).isEqualTo(body));
      assertThat(keys.values()).containsOnly(key);
      keys.clear();
      written.clear();
    }
  }

  @Test
  void aBodyThatWaitsForItsWindowIsNotWrittenUntilItIsSentOrReset() {
    change(new Http2Settings().initialWindowSize(0));
    exchange();
    writer.request(1, headers(), new byte[10], 1);
    writer.request(3, headers(), new byte[10], 3);
    exchange();
    assertThat(written).isEmpty();
    assertThat(writer.unfinishedStreams()).containsExactly(1, 3);

    writer.reset(1, Http2Error.CANCEL);
    exchange();
    assertThat(written).containsExactly(1);

    change(new Http2Settings().initialWindowSize(10));
    exchange();
    assertThat(bodies).containsOnlyKeys(3);
    assertThat(writer.hasWrittenAll()).isTrue();
  }

  @Test
  void nothingLeavesBeforeAFlushAndAClosedWriterReportsWhatItHeld() {
    writer.request(1, headers(), new byte[10], 1);
    writer.request(3, headers(), new byte[1 << 20], 3);

    writer.closed();

    assertThat(client.outboundMessages()).isEmpty();
    assertThat(written).containsExactly(1, 3);
  }

  private static Http2Headers headers() {
    return new DefaultHttp2Headers().method("POST").scheme("http").authority("gateway").path("/");
  }

  private void change(Http2Settings settings) {
    codec.encoder().writeSettings(server.pipeline().context(codec), settings, server.newPromise());
    server.flush();
  }

  private void exchange() {
    do {
      writer.flush();
    } while (carry(client, server) + carry(server, client) > 0);
  }

  private static int carry(EmbeddedChannel from, EmbeddedChannel to) {
    int count = 0;
    for (Object bytes; (bytes = from.readOutbound()) != null; count++) {
      to.writeInbound(bytes);
    }
    return count;
  }

  private final class Client extends Http2FrameAdapter {
    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings)
        throws Http2Exception {
      writer.accept(settings);
    }

    @Override
    public void onWindowUpdateRead(ChannelHandlerContext context, int id, int bytes) {
      writer.granted(id, bytes);
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext context, int id, long code) {
      complaints.add(code);
    }

    @Override
    public void onGoAwayRead(ChannelHandlerContext context, int id, long code, ByteBuf debug) {
      complaints.add(code);
    }
  }

  private final class Server extends Http2FrameAdapter {
    private final Map<Integer, ByteArrayOutputStream> open = new HashMap<>();

    @Override
    public void onHeadersRead(
        ChannelHandlerContext context,
        int id,
        Http2Headers headers,
        int dependency,
        short weight,
        boolean exclusive,
        int padding,
        boolean last) {
      keys.put(id, String.valueOf(headers.get("key")));
      open.put(id, new ByteArrayOutputStream());
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean last) {
      open.get(id).writeBytes(ByteBufUtil.getBytes(data));
      if (last) {
        bodies.put(id, open.remove(id).toByteArray());
      }
      return data.readableBytes();
    }
  }
}
