package dev.lanternfish.calls.wire;

import static dev.lanternfish.calls.wire.FrameFields.bytes;
import static dev.lanternfish.calls.wire.FrameFields.result;
import static dev.lanternfish.calls.wire.FrameFields.text;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.lanternfish.cluster.StatementLeases.Voucher;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.net.Topic;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The encoding of frames: a tag, a lane, and the fields in order. */
public final class Frames {
  /** The name carries the version, so that nodes of different releases never misread each other. */
  public static final Topic TOPIC = new Topic("calls-6");

  private enum Tag {
    OPEN,
    OPTIONS,
    ASKS,
    WITHDRAW,
    RECALL,
    HEDGE,
    CLOSE,
    PING,
    ANSWERS,
    RETURNED,
    FAILED,
    DEPARTED,
    PONG,
    LAPSED,
    OFFER,
    HELD
  }

  private static final Tag[] TAGS = Tag.values();

  /** By their JSON. Most statements have equal sites, and each holds its model and its gateways. */
  private static final Map<Slice, CallSite> SITES =
      CacheBuilder.newBuilder()
          .maximumWeight(256 << 10)
          .weigher((Slice json, CallSite _) -> json.length())
          .build()
          .asMap();

  /** By identity. A statement sends the same context, site and question to every owner. */
  private static final LoadingCache<Object, byte[]> JSON =
      CacheBuilder.newBuilder()
          .weakKeys()
          .concurrencyLevel(1)
          .maximumWeight(256 << 10)
          .weigher((Object _, byte[] json) -> json.length)
          .build(CacheLoader.from(Json::write));

  private Frames() {}

  static void write(ByteBuf out, Frame frame) {
    switch (frame) {
      case Frame.Asks asks -> PageFrames.write(start(out, Tag.ASKS, asks.lane()), asks);
      case Frame.Offer(int lane, int id, CallKey key, Result result) ->
          result(
              key(start(out, Tag.OFFER, lane).writeInt(id), key)
                  .writeBoolean(result instanceof Result.Value),
              result);
      case Frame.Answers answers -> PageFrames.write(start(out, Tag.ANSWERS, 0), answers);
      case Frame.Open(
              int lane,
              long epoch,
              StatementContext statement,
              CallSite site,
              boolean substitute,
              Advance advance) ->
          advance(
              bytes(
                      bytes(
                          start(out, Tag.OPEN, lane).writeLong(epoch),
                          JSON.getUnchecked(statement)),
                      JSON.getUnchecked(site))
                  .writeBoolean(substitute),
              advance);
      case Frame.Options(int lane, Question question) ->
          bytes(start(out, Tag.OPTIONS, lane), JSON.getUnchecked(question));
      case Frame.Withdraw(int lane, int id) -> start(out, Tag.WITHDRAW, lane).writeInt(id);
      case Frame.Recall(int lane, int id) -> start(out, Tag.RECALL, lane).writeInt(id);
      case Frame.Close(int lane) -> start(out, Tag.CLOSE, lane);
      case Frame.Ping() -> start(out, Tag.PING, 0);
      case Frame.Returned(int lane, int id, boolean busy) ->
          start(out, Tag.RETURNED, lane).writeInt(id).writeBoolean(busy);
      case Frame.Failed(int lane, SqlException error) ->
          text(text(start(out, Tag.FAILED, lane), error.state().name()), "" + error.getMessage());
      case Frame.Hedge(int lane, int id) -> start(out, Tag.HEDGE, lane).writeInt(id);
      case Frame.Departed(int lane, int count) -> start(out, Tag.DEPARTED, lane).writeInt(count);
      case Frame.Lapsed(int lane) -> start(out, Tag.LAPSED, lane);
      case Frame.Held(int lane, int id, int millis) ->
          start(out, Tag.HELD, lane).writeInt(id).writeInt(millis);
      case Frame.Pong() -> start(out, Tag.PONG, 0);
    }
  }

  /** Copies what it reads, so the message may be released. */
  public static List<Frame> read(ByteBuf message) {
    List<Frame> frames = new ArrayList<>();
    while (message.isReadable()) {
      frames.add(read(TAGS[message.readByte()], message.readInt(), message));
    }
    return frames;
  }

  private static Frame read(Tag tag, int lane, ByteBuf in) {
    return switch (tag) {
      case ASKS -> PageFrames.readAsks(lane, in);
      case ANSWERS -> PageFrames.readAnswers(in);
      case OFFER -> new Frame.Offer(lane, in.readInt(), key(in), result(in, in.readBoolean()));
      case OPEN ->
          new Frame.Open(
              lane,
              in.readLong(),
              Json.read(bytes(in), StatementContext.class),
              site(bytes(in)),
              in.readBoolean(),
              advance(in));
      case OPTIONS -> new Frame.Options(lane, Json.read(bytes(in), Question.class));
      case WITHDRAW -> new Frame.Withdraw(lane, in.readInt());
      case RECALL -> new Frame.Recall(lane, in.readInt());
      case CLOSE -> new Frame.Close(lane);
      case PING -> new Frame.Ping();
      case RETURNED -> new Frame.Returned(lane, in.readInt(), in.readBoolean());
      case FAILED -> new Frame.Failed(lane, new SqlException(SqlState.valueOf(text(in)), text(in)));
      case HEDGE -> new Frame.Hedge(lane, in.readInt());
      case DEPARTED -> new Frame.Departed(lane, in.readInt());
      case LAPSED -> new Frame.Lapsed(lane);
      case HELD -> new Frame.Held(lane, in.readInt(), in.readInt());
      case PONG -> new Frame.Pong();
    };
  }

  private static void advance(ByteBuf out, @Nullable Advance advance) {
    out.writeBoolean(advance != null);
    if (advance != null) {
      out.writeBoolean(advance.voucher() != null);
      if (advance.voucher() instanceof Voucher(long incarnation, long ends)) {
        out.writeLong(incarnation).writeLong(ends);
      }
      out.writeBoolean(advance.underLimit()).writeLong(advance.hedgeAfterMillis());
    }
  }

  private static @Nullable Advance advance(ByteBuf in) {
    if (!in.readBoolean()) {
      return null;
    }
    Voucher voucher = in.readBoolean() ? new Voucher(in.readLong(), in.readLong()) : null;
    return new Advance(voucher, in.readBoolean(), in.readLong());
  }

  private static CallSite site(byte[] json) {
    return SITES.computeIfAbsent(Slices.wrappedBuffer(json), _ -> Json.read(json, CallSite.class));
  }

  private static ByteBuf start(ByteBuf out, Tag tag, int lane) {
    return out.writeByte(tag.ordinal()).writeInt(lane);
  }

  private static ByteBuf key(ByteBuf out, CallKey key) {
    return out.writeLong(key.first())
        .writeLong(key.second())
        .writeLong(key.third())
        .writeLong(key.fourth());
  }

  private static CallKey key(ByteBuf in) {
    return new CallKey(in.readLong(), in.readLong(), in.readLong(), in.readLong());
  }
}
