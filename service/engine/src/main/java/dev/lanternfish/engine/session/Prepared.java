package dev.lanternfish.engine.session;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.pgwire.Session.Signature;
import dev.lanternfish.sql.ParsedStatement;
import dev.lanternfish.sql.parse.SqlParser;
import java.lang.ref.WeakReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A prepared statement. A syntax tree takes ten times its text, and drivers cache hundreds of
 * statements for each connection, so only the text is kept and the tree is made again when needed.
 */
final class Prepared {
  private final String sql;
  private final Signature signature;
  private WeakReference<@Nullable ParsedStatement> tree;

  /** A null statement is an empty query. */
  Prepared(String sql, @Nullable ParsedStatement parsed, Signature signature) {
    this.sql = parsed == null ? "" : sql;
    this.signature = signature;
    tree = new WeakReference<>(parsed);
  }

  Signature signature() {
    return signature;
  }

  /** Null for an empty query. */
  @Nullable ParsedStatement parsed() {
    ParsedStatement parsed = tree.get();
    if (parsed == null && !sql.isEmpty()) {
      parsed = SqlParser.parseScript(sql).getFirst();
      tree = new WeakReference<>(parsed);
    }
    return parsed;
  }

  long bytes() {
    return Footprints.of(sql)
        + (long) Integer.BYTES * signature.parameters().size()
        + 2L * CancellationCheck.OBJECT_BYTES * signature.columns().map(List::size).orElse(0);
  }
}
