package dev.lanternfish.expr.format;

import com.google.common.base.Splitter;
import java.nio.charset.Charset;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Character sets by PostgreSQL's names. Java has several of those names for smaller sets. */
public final class Encodings {
  private static final Map<String, String> JAVA_NAMES =
      Splitter.on(' ')
          .withKeyValueSeparator('=')
          .split(
              "utf8=UTF-8 unicode=UTF-8 sjis=windows-31j shiftjis=windows-31j mskanji=windows-31j win932=windows-31j"
                  + " big5=x-windows-950 win950=x-windows-950 uhc=x-windows-949 win949=x-windows-949 gbk=x-mswin-936 win936=x-mswin-936"
                  + " eucjp=x-eucJP-Open euckr=EUC-KR euccn=GB2312 euctw=x-EUC-TW johab=x-Johab koi8=KOI8-R koi8r=KOI8-R koi8u=KOI8-U"
                  + " latin7=ISO-8859-13 latin9=ISO-8859-15 latin10=ISO-8859-16 win866=IBM866 alt=IBM866 win874=x-windows-874");

  private Encodings() {}

  /** Java's other names, such as UTF-16LE, are known too. */
  public static Optional<Charset> named(String name) {
    String key =
        name.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "").replace("windows", "win");
    String javaName =
        key.matches("win125\\d")
            ? "windows-" + key.substring(3)
            : key.matches("iso8859\\d+")
                ? "ISO-8859-" + key.substring(7)
                : JAVA_NAMES.getOrDefault(key, name);
    try {
      return Optional.of(Charset.forName(javaName));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }
}
