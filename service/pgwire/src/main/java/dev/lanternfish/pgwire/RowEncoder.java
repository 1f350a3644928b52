package dev.lanternfish.pgwire;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.format.BinaryFormat;
import dev.lanternfish.expr.format.TextFormat;
import io.airlift.slice.Slice;
import io.netty.buffer.ByteBuf;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import java.time.ZoneId;

/** Writes the fields of DataRow messages. */
final class RowEncoder {
  private final SqlType[] types;
  private final Format[] formats;
  private final ZoneId timeZone;

  RowEncoder(RowShape shape, ZoneId timeZone) {
    this.types = shape.columns().stream().map(Column::type).toArray(SqlType[]::new);
    this.formats = shape.formats().toArray(Format[]::new);
    this.timeZone = timeZone;
  }

  void write(Page page, int position, ByteBuf out) {
    out.writeShort(types.length);
    for (int column = 0; column < types.length; column++) {
      Block block = page.getBlock(column);
      SqlType type = types[column];
      if (block.isNull(position)) {
        out.writeInt(-1);
      } else if (formats[column] == Format.TEXT) {
        Slice text = TextFormat.format(type, block, position, timeZone);
        out.writeInt(text.length())
            .writeBytes(text.byteArray(), text.byteArrayOffset(), text.length());
      } else {
        byte[] bytes =
            BinaryFormat.encode(type, requireNonNull(Values.read(type, block, position)));
        out.writeInt(bytes.length).writeBytes(bytes);
      }
    }
  }
}
