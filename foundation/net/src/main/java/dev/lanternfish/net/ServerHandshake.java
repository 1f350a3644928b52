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
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.ProtocolException;
import java.util.List;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The listening end of a {@link Handshake}. */
final class ServerHandshake extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(ServerHandshake.class);
  private static final String NAME = "handshake";

  private final Security security;
  private final RpcServer server;
  private final byte[] nonce = Security.nonce();

  private ServerHandshake(Security security, RpcServer server) {
    this.security = security;
    this.server = server;
  }

  static void begin(Channel channel, Security security, RpcServer server) {
    var handshake = new ServerHandshake(security, server);
    channel.pipeline().addLast(handshake.new Preamble()).addLast(NAME, handshake);
    Handshake.limitTime(channel);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws SSLException {
    Channel channel = context.channel();
    Response response = Handshake.read(frame, Response.class);
    Trust trust = security.trust(channel, Side.SERVER, nonce, response.hello());
    if (!trust.accept(response.proofs())) {
      LOG.warn("Refused a node at {}: wrong cluster secret", channel.remoteAddress());
      refuse(channel, Outcome.WRONG_SECRET);
      return;
    }
    Hello hello = Json.read(response.hello(), Hello.class);
    if (hello.toIncarnation() != server.self().incarnation()) {
      refuse(channel, Outcome.RESTARTED);
      return;
    }
    moveTo(
        server.threadFor(hello.topic(), channel.eventLoop()),
        channel,
        () -> accept(context, hello, trust));
  }

  private void accept(ChannelHandlerContext context, Hello hello, Trust trust) {
    Channel channel = context.channel();
    channel.writeAndFlush(Handshake.frame(channel, new Verdict(Outcome.ACCEPTED, trust.prove())));
    Connection connection = server.newConnection(hello.from(), hello.topic(), channel.eventLoop());
    connection.attach(channel);
    connection.open(context, trust);
  }

  /** Only while the client waits for our next word, so that no message meets the move. */
  private static void moveTo(EventLoop thread, Channel channel, Runnable next) {
    if (channel.eventLoop() == thread) {
      next.run();
      return;
    }
    ChannelFutureListener onceMoved =
        moved -> {
          if (moved.isSuccess()) {
            next.run();
          }
        };
    channel.deregister().addListener(_ -> thread.register(channel).addListener(onceMoved));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    LOG.info(
        "Dropped a connection from {}: {}",
        context.channel().remoteAddress(),
        Transport.reason(failure));
    context.close();
  }

  private static void refuse(Channel channel, Outcome outcome) {
    channel
        .writeAndFlush(Handshake.frame(channel, new Verdict(outcome, null)))
        .addListener(ChannelFutureListener.CLOSE);
  }

  private static String objection(int magic) {
    if (magic >> Byte.SIZE != Handshake.MAGIC >> Byte.SIZE) {
      return "not a Lanternfish node";
    }
    return magic == Handshake.MAGIC ? "not encrypted" : "it runs another release of Lanternfish";
  }

  private final class Preamble extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
        throws ProtocolException {
      if (in.readableBytes() < Handshake.PREAMBLE_BYTES) {
        return;
      }
      Channel channel = context.channel();
      int magic = in.readMedium();
      int flags = in.readByte();
      boolean tls = (flags & Handshake.TLS_FLAG) != 0;
      if (magic != Handshake.MAGIC || (!tls && security.needsTls(channel))) {
        in.skipBytes(in.readableBytes());
        throw new ProtocolException(objection(magic));
      }
      if (tls) {
        channel.pipeline().addBefore(NAME, null, security.tls(channel, Side.SERVER));
      }
      Handshake.expectFrames(channel, NAME);
      channel.pipeline().remove(this);
      boolean control = (flags & Handshake.CONTROL_FLAG) != 0;
      moveTo(
          control ? server.controlThread() : channel.eventLoop(),
          channel,
          () ->
              channel.writeAndFlush(
                  Handshake.frame(channel, new Challenge(Handshake.PROTOCOL, nonce))));
    }
  }
}
