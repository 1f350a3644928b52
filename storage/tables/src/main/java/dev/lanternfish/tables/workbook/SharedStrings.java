package dev.lanternfish.tables.workbook;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.core.ScratchFile;
import io.airlift.slice.DynamicSliceOutput;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import javax.xml.stream.XMLStreamException;

/** The texts that a workbook's cells refer to by number. They are kept on disk, in blocks. */
final class SharedStrings implements AutoCloseable {
  private static final int BLOCK_BYTES = 8 << 10;

  /** Texts, each after its length. */
  private record Block(int first, long offset, int bytes) {}

  private final ScratchFile file = ScratchFile.temporary();
  private final NavigableMap<Integer, Block> byFirst = new TreeMap<>();
  private int count;

  void load(Xml part) throws XMLStreamException {
    DynamicSliceOutput block = new DynamicSliceOutput(2 * BLOCK_BYTES);
    int first = 0;
    for (boolean more = true; more; ) {
      more = part.next();
      if (more && part.is("si")) {
        byte[] text = part.richText().getBytes(UTF_8);
        block.appendInt(text.length).writeBytes(text);
        count++;
      }
      if (!more || block.size() >= BLOCK_BYTES) {
        byFirst.put(first, new Block(first, file.append(block.slice()), block.size()));
        Workbook.requireSmall(file.length());
        block.reset();
        first = count;
      }
    }
  }

  String get(int number) {
    Block block = byFirst.floorEntry(Objects.checkIndex(number, count)).getValue();
    ByteBuffer texts =
        ByteBuffer.wrap(file.read(block.offset, block.bytes)).order(ByteOrder.LITTLE_ENDIAN);
    int at = 0;
    for (int i = block.first; i < number; i++) {
      at += Integer.BYTES + texts.getInt(at);
    }
    return new String(texts.array(), at + Integer.BYTES, texts.getInt(at), UTF_8);
  }

  @Override
  public void close() {
    file.close();
  }
}
