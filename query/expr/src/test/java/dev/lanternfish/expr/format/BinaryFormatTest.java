package dev.lanternfish.expr.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.TypeNames;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bytes are those of PostgreSQL 16's send functions. */
class BinaryFormatTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      int2 | -2 | fffe
      int4 | 70000 | 00011170
      int8 | -5 | fffffffffffffffb
      bool | t | 01
      float4 | 0.1 | 3dcccccd
      float8 | -1e+100 | d4b249ad2594c37d
      numeric | 0.00 | 0000000000000002
      numeric | -12345.6780 | 0003000140000004000109291a7c
      numeric | 0.00001 | 0001fffe0000000503e8
      numeric | 100000000 | 00010002000000000001
      numeric | 12345678901234567890.1 | 000600040000000104d2162e23340d801ed203e8
      date | 1999-12-31 | ffffffff
      date | infinity | 7fffffff
      date | -infinity | 80000000
      timestamp | infinity | 7fffffffffffffff
      timestamptz | -infinity | 8000000000000000
      time | 04:05:06.5 | 000000036c9361a0
      timestamp | 2024-02-29 01:02:03 | 0002b5799374d8c0
      timestamptz | 1969-01-01 00:00:00+00 | fffc865038b44000
      interval | 1 year -2 days +03:00:00 | 0000000283baec00fffffffe0000000c
      uuid | a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11 | a0eebc999c0b4ef8bb6d6bb9bd380a11
      jsonb | {"a": 1} | 017b2261223a20317d
      int2[] | {1,NULL} | 0000000100000001000000150000000200000001000000020001ffffffff
      text[] | {} | 000000000000000000000019
      """)
  void agreesWithPostgres(String typeName, String text, String hex) {
    SqlType type = TypeNames.resolve(typeName, List.of());
    byte[] bytes = HexFormat.of().parseHex(hex);
    assertThat(BinaryFormat.encode(type, TextFormat.parse(type, text, ZoneOffset.UTC)))
        .isEqualTo(bytes);
    assertThat(TextFormat.format(type, BinaryFormat.decode(type, bytes), ZoneOffset.UTC))
        .isEqualTo(text);
    assertThatThrownBy(() -> BinaryFormat.decode(type, Arrays.copyOf(bytes, bytes.length - 1)))
        .isInstanceOf(SqlException.class);
  }

  @Test
  void anArrayOfAnotherElementTypeIsRefused() {
    byte[] integers = BinaryFormat.encode(SqlType.arrayOf(SqlType.INTEGER), List.of(1L, 2L));
    assertThatThrownBy(() -> BinaryFormat.decode(SqlType.arrayOf(SqlType.REAL), integers))
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.state()).isEqualTo(SqlState.DATATYPE_MISMATCH));
  }

  @Test
  void anArrayIsTakenIfItsElementsReadTheSame() {
    SqlType texts = SqlType.arrayOf(SqlType.TEXT);
    SqlType varchars = SqlType.arrayOf(SqlType.of(Kind.VARCHAR));
    assertThat(BinaryFormat.decode(varchars, BinaryFormat.encode(texts, List.of("a"))))
        .isEqualTo(List.of("a"));
    List<Object> nulls = Collections.singletonList(null);
    assertThat(
            BinaryFormat.decode(SqlType.arrayOf(SqlType.REAL), BinaryFormat.encode(texts, nulls)))
        .isEqualTo(nulls);
  }

  @Test
  void aNumericWithANegativeScaleIsRefused() {
    byte[] twenty = HexFormat.of().parseHex("000100000000ffff0014");
    assertThatThrownBy(() -> BinaryFormat.decode(SqlType.NUMERIC, twenty))
        .isInstanceOf(SqlException.class);
  }
}
