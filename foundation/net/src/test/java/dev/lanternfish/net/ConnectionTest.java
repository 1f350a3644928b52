package dev.lanternfish.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.lanternfish.net.Security.Side;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionTest {
  private final List<HashFunction> secrets = List.of(Hashing.hmacSha256(new byte[16]));

  private Trust trustOf(Side side) {
    return new Trust(() -> secrets, side, new byte[1]);
  }

  @Test
  void newProofsMayArriveInOneReadWithTheEndOfTheHandshake() {
    var socket = new EmbeddedChannel();
    var peer = new Peer("server", 1, "127.0.0.1", 1);
    var connection =
        new Connection(peer, Requests.TOPIC, socket.eventLoop(), new Requests(socket.eventLoop()));
    socket
        .pipeline()
        .addLast(
            "handshake",
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf verdict) {
                connection.open(context, trustOf(Side.CLIENT));
              }
            });
    Handshake.expectFrames(socket, "handshake");

    socket.writeInbound(
        Unpooled.copiedBuffer(
            Handshake.frame(socket, "verdict"),
            Handshake.proofsFrame(socket, trustOf(Side.SERVER).prove())));

    assertThat(connection.closed()).isNotDone();
    assertThat(socket.pipeline().get(Connection.Inbound.class)).isNotNull();
  }
}
