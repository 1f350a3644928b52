package dev.lanternfish.operators.hash;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.DictionaryBlock;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class GroupTableTest {
  @Test
  void keysThatAreCodesGetTheGroupsOfTheirValuesAndStayAsTheyWere() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      List<SqlType> types = Collections.nCopies(1 + seed % 3, SqlType.TEXT);
      var table = new GroupTable(types);
      Map<List<Object>, Integer> plain = new HashMap<>();
      for (int page = 0; page < 4; page++) {
        int rows = 2 + random.nextInt(600);
        Block[] blocks = new Block[types.size()];
        Arrays.setAll(blocks, _ -> codes(random, rows));
        var keys = new Page(rows, blocks);
        List<List<Object>> values = Values.rows(types, keys);
        values.forEach(key -> plain.putIfAbsent(key, plain.size()));

        assertThat(table.add(keys)).isEqualTo(values.stream().mapToInt(plain::get).toArray());
        assertThat(Values.rows(types, keys)).isEqualTo(values);
      }
    }
  }

  /** Its dictionary may repeat a value, or have one that no row uses. */
  private static Block codes(Random random, int rows) {
    List<String> entries =
        random.ints(1 + random.nextInt(5), 0, 6).mapToObj(i -> i == 0 ? null : "v" + i).toList();
    int skipped = random.nextInt(2);
    int[] ids = random.ints(rows + 2, 0, 1 + random.nextInt(entries.size())).toArray();
    return DictionaryBlock.create(ids.length, Values.block(SqlType.TEXT, entries), ids)
        .getRegion(skipped, rows);
  }
}
