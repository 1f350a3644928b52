package dev.lanternfish.net;

import dev.lanternfish.core.Json;
import dev.lanternfish.net.Handshake.Challenge;
import dev.lanternfish.net.Handshake.Hello;
import dev.lanternfish.net.Handshake.Outcome;
import dev.lanternfish.net.Handshake.Response;
import dev.lanternfish.net.Handshake.Verdict;
import dev.lanternfish.net.Security.Side;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The connecting end of a {@link Handshake}. */
final class ClientHandshake extends SimpleChannelInboundHandler<ByteBuf> {
  private final Security security;
  private final Connection connection;
  private final byte[] hello;
  private @Nullable Trust trust;

  ClientHandshake(Security security, Peer self, Connection connection) {
    this.security = security;
    this.connection = connection;
    this.hello =
        Json.write(
            new Hello(self, connection.peer().incarnation(), connection.topic(), Security.nonce()));
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Channel channel = context.channel();
    channel
        .closeFuture()
        .addListener(
            _ -> {
              if (trust == null) {
                connection.lose(
                    "it closed the connection unanswered, so it may run an older release of Lanternfish");
              }
            });
    connection.attach(channel);
    boolean tls = security.needsTls(channel);
    int flags =
        (tls ? Handshake.TLS_FLAG : 0)
            | (connection.topic().equals(Topic.CONTROL) ? Handshake.CONTROL_FLAG : 0);
    channel.writeAndFlush(channel.alloc().buffer().writeMedium(Handshake.MAGIC).writeByte(flags));
    Handshake.limitTime(channel);
    Handshake.expectFrames(channel, context.name());
    if (tls) {
      channel.pipeline().addFirst(security.tls(channel, Side.CLIENT));
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws SSLException {
    Channel channel = context.channel();
    if (trust == null) {
      Challenge challenge = Handshake.read(frame, Challenge.class);
      if (challenge.protocol() != Handshake.PROTOCOL) {
        connection.fail(PeerLostException.otherRelease(connection.peer(), challenge.protocol()));
        return;
      }
      trust = security.trust(channel, Side.CLIENT, challenge.nonce(), hello);
      var response = new Response(hello, trust.prove());
      channel.writeAndFlush(Handshake.frame(channel, response));
      return;
    }
    Verdict verdict = Handshake.read(frame, Verdict.class);
    if (verdict.outcome() == Outcome.RESTARTED) {
      connection.fail(PeerLostException.restarted(connection.peer()));
    } else if (verdict.proofs() != null && trust.accept(verdict.proofs())) {
      connection.open(context, trust);
    } else {
      connection.fail(PeerLostException.untrusted(connection.peer()));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    connection.lose("the handshake failed: " + Transport.reason(failure));
  }
}
