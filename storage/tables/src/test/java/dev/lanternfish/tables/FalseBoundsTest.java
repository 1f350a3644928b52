package dev.lanternfish.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import java.io.ByteArrayInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A filter finds its rows though a file's writer has described them wrongly. */
class FalseBoundsTest extends FileReading {
  @ParameterizedTest
  @CsvSource({
    "another writer, low, critical",
    "fastparquet-python version 2025.12.0 (build 0), high, low"
  })
  void textsOutsideTheirBoundsAreFound(String writer, String least, String greatest)
      throws Exception {
    Path file = write("['low', 'high', 'urgent', 'critical']");
    setBounds(file, writer, least.getBytes(UTF_8), greatest.getBytes(UTF_8));

    assertFound(file, "urgent");
  }

  @ParameterizedTest
  @CsvSource({"another writer, 9, 5", "Polars, 5, 9"})
  void decimalsOutsideTheirBoundsAreFound(String writer, byte least, byte greatest)
      throws Exception {
    Path file = write("pa.array([-900, 5, 9]).cast(pa.decimal128(38, 0))");
    setBounds(
        file,
        writer,
        Bytes.concat(new byte[15], new byte[] {least}),
        Bytes.concat(new byte[15], new byte[] {greatest}));

    assertFound(file, BigDecimal.valueOf(-900));
  }

  @Test
  void pagesThatAreWronglyMarkedAsNullAreRead() throws Exception {
    Path file = write("range(30000)");
    byte[] bytes = Files.readAllBytes(file);
    FileMetaData footer = footerOf(bytes);
    ColumnChunk chunk = onlyChunk(footer);
    ColumnIndex index =
        Util.readColumnIndex(
            new ByteArrayInputStream(
                bytes, (int) chunk.getColumn_index_offset(), chunk.getColumn_index_length()));
    index.getNull_pages().replaceAll(_ -> true);
    try (OutputStream out = Files.newOutputStream(file, StandardOpenOption.APPEND)) {
      Util.writeColumnIndex(index, out);
    }
    chunk
        .setColumn_index_offset(bytes.length)
        .setColumn_index_length((int) Files.size(file) - bytes.length);
    append(file, footer);

    assertFound(file, 77L);
  }

  private void assertFound(Path file, Object value) {
    ScanSource source = open("parquet", file);
    SqlType type = source.columns().getFirst().type();
    var filter =
        new Expr.Call(
            "=",
            List.of(new Expr.ColumnRef(0, type), new Expr.Constant(type, value)),
            SqlType.BOOLEAN);
    assertThat(warehouse.read(Warehouse.scanAll(source, filter))).contains(List.of(value));
  }

  private Path write(String values) throws Exception {
    Python.run(
        directory,
        "import pyarrow as pa, pyarrow.parquet as pq; pq.write_table(pa.table({'v': %s}), 'v.parquet', write_page_index=True, store_schema=False)"
            .formatted(values));
    return directory.resolve("v.parquet");
  }

  private static void setBounds(Path file, String writer, byte[] least, byte[] greatest)
      throws IOException {
    FileMetaData footer = footerOf(Files.readAllBytes(file)).setCreated_by(writer);
    onlyChunk(footer).getMeta_data().getStatistics().setMin_value(least).setMax_value(greatest);
    append(file, footer);
  }

  private static ColumnChunk onlyChunk(FileMetaData footer) {
    return footer.getRow_groups().getFirst().getColumns().getFirst();
  }

  private static FileMetaData footerOf(byte[] file) throws IOException {
    int length = Integer.reverseBytes(ByteBuffer.wrap(file).getInt(file.length - 8));
    return Util.readFileMetaData(new ByteArrayInputStream(file, file.length - 8 - length, length));
  }

  private static void append(Path file, FileMetaData footer) throws IOException {
    try (var out = new DataOutputStream(Files.newOutputStream(file, StandardOpenOption.APPEND))) {
      Util.writeFileMetaData(footer, out);
      out.writeInt(Integer.reverseBytes(out.size()));
      out.writeBytes("PAR1");
    }
  }
}
