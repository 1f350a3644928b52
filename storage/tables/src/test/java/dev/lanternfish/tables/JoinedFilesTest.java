package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.assertFails;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Files that were joined by cat or appended to give all their rows and no others, or fail. */
class JoinedFilesTest extends FileReading {
  private static final String MARK = "\uFEFF";
  private static final List<String> VALUES =
      List.of("a", "b c", "d,e", "f\"g", "h\n" + MARK + "\"i\"", MARK + "j", "k\u001A", "l\n");

  private final Random random = new Random(4220);

  private static String line(List<String> fields, boolean quotesAll, String end) {
    return fields.stream()
        .map(
            field ->
                field.isEmpty() || (!quotesAll && field.matches("[\\w ]+"))
                    ? field
                    : '"' + field.replace("\"", "\"\"") + '"')
        .collect(Collectors.joining(",", "", end));
  }

  private List<String> copied(String content, int width, String... options) {
    return copyCsv(new String(content.getBytes(UTF_8), ISO_8859_1), width, options);
  }

  @Test
  void joinedCsvFilesAreReadAsOneWithTheirRows() throws IOException {
    for (int round = 0; round < 300; round++) {
      int width = random.nextInt(1, 4);
      boolean hasHeader = random.nextInt(4) > 0;
      boolean quotesAll = random.nextBoolean();
      String mark = random.nextBoolean() ? MARK : "";
      String end = random.nextBoolean() ? "\n" : "\r\n";
      // The index of pandas has no name.
      List<String> names =
          List.of(width > 1 && random.nextBoolean() ? "" : "c0", "c1", "c2").subList(0, width);
      String header = hasHeader ? line(names, quotesAll, end) : "";
      StringBuilder plain = new StringBuilder(header);
      StringBuilder joined = new StringBuilder();
      for (int part = 0; part < 4; part++) {
        String rows =
            Stream.generate(() -> line(values(width), quotesAll, end))
                .limit(random.nextInt(part == 0 ? 1 : 0, 3))
                .collect(Collectors.joining());
        plain.append(rows);
        joined.append(mark).append(rows.isEmpty() && random.nextBoolean() ? "" : header + rows);
      }
      List<String> given = new ArrayList<>(List.of("header", "" + hasHeader, "delimiter", ","));
      if (mark.isEmpty()) {
        given.addAll(List.of("repeated_header", "skip"));
      }
      String[] options = given.toArray(String[]::new);

      List<String> expected = csv(plain.toString(), options);
      assertThat(csv(joined.toString(), options)).as("%s", joined).isEqualTo(expected);
      assertThat(copied(joined.toString(), width, options))
          .isEqualTo(copied(plain.toString(), width, options));
      if (!mark.isEmpty()) {
        Path wide = Files.writeString(directory.resolve("wide"), joined, UTF_16LE);
        assertThat(read("csv", wide, options)).isEqualTo(expected);
      }
    }
  }

  private List<String> values(int count) {
    return random.ints(count, 0, VALUES.size()).mapToObj(VALUES::get).toList();
  }

  @Test
  void aHeaderWhoseFirstNameIsEmptyNeedsTheOptionToo() {
    assertFails(() -> csv(",k\n0,a\n,k\n0,b\n"), SqlState.BAD_COPY_FILE_FORMAT, "repeated_header");
  }

  @Test
  void aLaterHeaderInAnotherOrderIsRefused() {
    for (int round = 0; round < 60; round++) {
      int width = random.nextInt(2, 5);
      List<String> names = List.of("c0", "c1", "c2", "c3").subList(0, width);
      List<String> later = new ArrayList<>(names);
      while (later.equals(names)) {
        Collections.shuffle(later, random);
      }
      String mark = random.nextBoolean() ? MARK : "";
      boolean quotesAll = random.nextBoolean();
      String joined =
          Stream.of(names, later)
              .map(header -> mark + line(header, quotesAll, "\n") + line(values(width), true, "\n"))
              .collect(Collectors.joining());
      String[] options =
          random.nextBoolean()
              ? new String[] {"header", "true"}
              : new String[] {"header", "true", "repeated_header", "skip"};

      assertFails(() -> csv(joined, options), SqlState.BAD_COPY_FILE_FORMAT, "another order");
      assertFails(
          () -> copied(joined, width, options), SqlState.BAD_COPY_FILE_FORMAT, "another order");
    }
  }

  @Test
  void aRowMayHoldTheNamesOfTheColumns() {
    assertThat(csv("k,v\nv,k\n", "repeated_header", "keep")).containsExactly("k|v", "v|k");
    assertThat(csv("k,v\nv,v\nk,k\n")).containsExactly("k|v", "v|v", "k|k");
    assertThat(csv("0,1\n1,0\n", "header", "true")).containsExactly("0|1", "1|0");
  }

  @Test
  void aValueMayBeTheNameOfTheOnlyColumn() {
    assertThat(csv("word\na\nword\n")).containsExactly("word", "a", "word");
    assertThat(copyCsv("\na\n\n", 1, "header", "true", "repeated_header", "skip")).hasSize(2);
  }

  @Test
  void aMarkWithinAValueStays() {
    assertThat(csv("k\n" + MARK + MARK + "a\n")).containsExactly("k", MARK + MARK + "a");
    assertThat(csv(MARK + "k,v\n5\" disk," + MARK + "a\n\"b\n" + MARK + "\",c\n"))
        .containsExactly("k|v", "5\" disk|" + MARK + "a", "b\n" + MARK + "|c");
  }

  @Test
  void aLaterFileMayBeTheFirstWithAMark() {
    assertThat(csv("k,v\na,b\n" + MARK + "\"k\",\"v\"\nc,d\n" + MARK + "k,v\n"))
        .containsExactly("k|v", "a|b", "c|d");
  }

  @Test
  void aControlZAtTheVeryEndIsNoData() {
    assertThat(csv("k\r\na\r\n\u001A")).containsExactly("k", "a");
    assertThat(csv("k,v\r\na,b\u001A")).containsExactly("k|v", "a|b");
    assertThat(copyCsv("a,\"b\"\r\n\u001A", 2)).containsExactly("[a, b]");
    assertThat(csv("k\na\u001A\n\u001A\n")).containsExactly("k", "a\u001A", "\u001A");
  }

  @Test
  void joinedArchivesAreRefused() throws Exception {
    Python.run(
        directory,
        """
        import io, pathlib, zipfile
        def archive(files=1, comment=b'', method=zipfile.ZIP_DEFLATED):
            out = io.BytesIO()
            with zipfile.ZipFile(out, 'w', method) as z:
                z.comment = comment
                for i in range(files): z.writestr(f'{i}.csv', 'id\\n1\\n')
            return out.getvalue()
        forms = [archive(), archive(comment=b'x' * 65535), archive(method=zipfile.ZIP_STORED), archive() + bytes(999)]
        zipfile.ZIP_FILECOUNT_LIMIT = 0
        forms.append(archive())
        for i, form in enumerate(forms):
            pathlib.Path(f'{i}').write_bytes(form)
            for j, other in enumerate(forms + [forms[0][:50]]): pathlib.Path(f'{i}-{j}').write_bytes(form + other)""");

    for (int i = 0; i < 5; i++) {
      assertThat(read("csv", directory.resolve("" + i))).containsExactly("id", "1");
      for (int j = 0; j < 6; j++) {
        Path joined = directory.resolve(i + "-" + j);
        assertFails(() -> read("csv", joined), SqlState.IO_ERROR, "joined");
      }
    }
  }

  @Test
  void zstdThatIsCutWithinAnyFrameFails() throws Exception {
    String cuts =
        Python.run(
            directory,
            """
            import pathlib, random, struct, zstandard
            random.seed(4221)
            def frame(window, text):
                options = zstandard.ZstdCompressionParameters(window_log=window, write_checksum=random.random() < .5)
                stream = zstandard.ZstdCompressor(compression_params=options).compressobj()
                return stream.compress(text) + stream.flush()
            rows = b''.join(b'%07d,x%06d\\n' % (i, i * 7919 % 100003) for i in range(15000))
            skippable = struct.pack('<II', 0x184D2A50, 4) + b'abcd'
            count = 0
            for first in 20, 24:
                for between in b'', skippable:
                    for window in 20, 24:
                        last = frame(window, rows)
                        for kept in 4, 6, 9, random.randrange(10, len(last)), -30, -4, -1:
                            pathlib.Path(f'{count}').write_bytes(frame(first, b'id,s\\n' + rows) + between + last[:kept])
                            count += 1
            print(count)""");

    IntStream.range(0, Integer.parseInt(cuts.strip()))
        .mapToObj(cut -> directory.resolve("" + cut))
        .forEach(file -> assertFails(() -> read("csv", file), SqlState.IO_ERROR, "cut off"));
  }

  @Test
  void anEmptyPartIsPassedOverHoweverItIsPacked() throws Exception {
    Python.run(
        directory,
        """
        import bz2, gzip, lzma, pathlib, zipfile, zstandard
        for packer in bz2, gzip, lzma, zstandard: pathlib.Path(packer.__name__).write_bytes(packer.compress(b''))
        zipfile.ZipFile('a.zip', 'w').close()
        pathlib.Path('rows').write_bytes(bz2.compress(b'') + bz2.compress(b'id\\n1\\n'))""");

    assertThat(read("csv", directory)).containsExactly("id", "1");
  }
}
