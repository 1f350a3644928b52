package dev.lanternfish.net;

import dev.lanternfish.core.Json;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * How a connection starts. The client sends a preamble in the clear, and TLS begins if that says
 * so. Then come a {@link Challenge}, a {@link Response} and a {@link Verdict}. The client proves
 * the secret first, so a stranger who connects learns nothing to guess against. Every frame, then
 * and later, follows its length in four bytes. A negative length marks fresh {@link Trust} proofs.
 */
final class Handshake {
  /** "LF" and the version of the handshake itself. The preamble is this and one byte of flags. */
  static final int MAGIC = 0x4c_46_04;

  /** The version of all later frames. Raise it in every release that changes one. */
  static final int PROTOCOL = 6;

  static final int PREAMBLE_BYTES = 4;
  static final int TLS_FLAG = 1;
  static final int CONTROL_FLAG = 2;

  private static final String FRAMES = "frames";
  static final int MAX_FRAME_BYTES = 4096;
  private static final int TIMEOUT_SECONDS = 20;

  record Challenge(int protocol, byte[] nonce) {}

  /** Who calls whom, and for what. Sent as bytes inside the response, since proofs cover it. */
  record Hello(Peer from, long toIncarnation, Topic topic, byte[] nonce) {}

  record Response(byte[] hello, Trust.Proofs proofs) {}

  record Verdict(Outcome outcome, Trust.@Nullable Proofs proofs) {}

  enum Outcome {
    ACCEPTED,
    WRONG_SECRET,
    RESTARTED
  }

  private Handshake() {}

  /** Closes the channel unless the handshake has finished in time. */
  static void limitTime(Channel channel) {
    Runnable check =
        () -> {
          if (channel.pipeline().get(Connection.Inbound.class) == null && channel.isOpen()) {
            channel.pipeline().fireExceptionCaught(new TimeoutException("no answer in time"));
            channel.close();
          }
        };
    channel.eventLoop().schedule(check, TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Puts a decoder for the handshake's small frames in front of the named handler. */
  static void expectFrames(Channel channel, String handler) {
    channel.pipeline().addBefore(handler, FRAMES, frames(MAX_FRAME_BYTES));
  }

  /** Allows large frames, now that the peer is known. */
  static void allowMessages(Channel channel) {
    channel.pipeline().replace(FRAMES, FRAMES, new MessageDecoder());
  }

  static ByteBuf frame(Channel channel, Object message) {
    byte[] json = Json.write(message);
    return channel.alloc().buffer().writeInt(json.length).writeBytes(json);
  }

  /** For a connection that is already open. */
  static ByteBuf proofsFrame(Channel channel, Trust.Proofs proofs) {
    ByteBuf frame = frame(channel, proofs);
    return frame.setInt(0, -frame.getInt(0));
  }

  static <T> T read(ByteBuf frame, Class<T> type) {
    return Json.read(ByteBufUtil.getBytes(frame), type);
  }

  private static LengthFieldBasedFrameDecoder frames(int maxBytes) {
    return new LengthFieldBasedFrameDecoder(
        maxBytes + Integer.BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
  }
}
