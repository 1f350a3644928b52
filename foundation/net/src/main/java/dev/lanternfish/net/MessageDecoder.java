package dev.lanternfish.net;

import static com.google.common.base.Preconditions.checkState;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream into messages, each after its length. A large one is gathered on the heap, since
 * all links share the little native memory there is.
 */
final class MessageDecoder extends ByteToMessageDecoder {
  /** The most of one message that is in native memory at a time, coming or going. */
  static final int PIECE_BYTES = 1 << 20;

  private @Nullable CompositeByteBuf large;
  private int lacking;

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (large != null) {
      int piece = Math.min(lacking, in.readableBytes());
      large.addComponent(true, Unpooled.buffer(piece).writeBytes(in, piece));
      lacking -= piece;
      if (lacking == 0) {
        out.add(large);
        large = null;
      }
    } else if (in.readableBytes() >= Integer.BYTES) {
      int length = in.getInt(in.readerIndex());
      checkState(
          length >= -Handshake.MAX_FRAME_BYTES && length <= Link.MAX_MESSAGE_BYTES,
          "a message of %s bytes",
          length);
      if (length < 0) {
        if (in.readableBytes() >= Integer.BYTES - length) {
          out.add(
              Handshake.read(in.skipBytes(Integer.BYTES).readSlice(-length), Trust.Proofs.class));
        }
      } else if (length > PIECE_BYTES) {
        in.skipBytes(Integer.BYTES);
        large = Unpooled.compositeBuffer(Integer.MAX_VALUE);
        lacking = length;
      } else if (in.readableBytes() >= Integer.BYTES + length) {
        out.add(in.skipBytes(Integer.BYTES).readRetainedSlice(length));
      }
    }
  }
}
