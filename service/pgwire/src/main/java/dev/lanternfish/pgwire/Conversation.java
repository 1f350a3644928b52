package dev.lanternfish.pgwire;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr.Constant;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.format.BinaryFormat;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.expr.type.TypeNames;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The simple and extended query protocols, from a client's login until it leaves. */
final class Conversation {
  private static final Logger LOG = LoggerFactory.getLogger(Conversation.class);

  private final Session session;
  private final Inbox in;
  private final Outbox out;
  private final Client client;
  private final Map<String, String> reported = new HashMap<>();
  private boolean skipUntilSync;

  Conversation(Session session, Inbox in, Outbox out, Client client) {
    this.session = session;
    this.in = in;
    this.out = out;
    this.client = client;
  }

  void run() {
    out.begin('K').writeInt(session.cancelKey().processId()).writeInt(session.cancelKey().secret());
    out.end();
    ready();
    for (Message message = in.take(); message.type() != 'X'; message = in.take()) {
      handle(message);
    }
    in.refusal().ifPresent(out::fatal);
  }

  private void handle(Message message) {
    if (skipUntilSync && message.type() != 'S') {
      return;
    }
    switch (message.type()) {
      case 'Q' -> {
        attempt(() -> session.query(message.string()));
        ready();
      }
      case 'S' -> {
        attempt(session::sync);
        ready();
      }
      case 'P' -> attempt(() -> parse(message));
      case 'B' -> attempt(() -> bind(message));
      case 'D' -> attempt(() -> describe(message));
      case 'E' -> attempt(() -> session.execute(message.string(), Math.max(0, message.integer())));
      case 'C' -> attempt(() -> close(message));
      case 'H' -> {
        answered();
        out.flush();
      }
      // The rest of a COPY that has already failed.
      case 'd', 'c', 'f' -> answered();
      default ->
          throw new SqlException(
              SqlState.PROTOCOL_VIOLATION, "invalid message type " + (int) message.type());
    }
  }

  private void attempt(Runnable step) {
    try (var _ = CancellationCheck.begin(new CompletableFuture<>())) {
      step.run();
    } catch (RuntimeException | VirtualMachineError | AssertionError e) {
      SqlException failure = SqlException.from(e);
      if (failure.state() == SqlState.INTERNAL_ERROR) {
        LOG.error("Internal error in session {}", session.cancelKey().processId(), e);
      }
      session.fail();
      skipUntilSync = true;
      out.error("ERROR", failure);
      out.flush();
    }
  }

  /** In this order, so that a cancel which finds the inbox busy is still the request's. */
  private void answered() {
    in.markAnswered();
    session.requestAnswered();
  }

  private void ready() {
    answered();
    skipUntilSync = false;
    session
        .reportedSettings()
        .forEach(
            (name, value) -> {
              if (!value.equals(reported.put(name, value))) {
                out.send('S', name, value);
              }
            });
    out.begin('Z')
        .writeByte(
            switch (session.status()) {
              case IDLE -> 'I';
              case IN_TRANSACTION -> 'T';
              case FAILED -> 'E';
            });
    out.end();
    out.flush();
  }

  private void parse(Message message) {
    session.prepare(
        message.string(), message.string(), message.list(() -> type(message.integer())));
    out.send('1');
  }

  private static SqlType type(int oid) {
    return oid == 0
        ? SqlType.UNKNOWN
        : TypeNames.byOid(oid)
            .orElseThrow(() -> SqlException.unsupported("the parameter type with OID " + oid));
  }

  private void bind(Message message) {
    String portal = message.string();
    String statement = message.string();
    List<SqlType> types = session.describeStatement(statement).parameters();
    List<Format> given = formats(message);
    int count = message.unsignedShort();
    if (count != types.size()) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message supplies %d parameters, but prepared statement \"%s\" requires %d"
              .formatted(count, statement, types.size()));
    }
    List<Format> formats = Format.expand(given, count);
    List<Constant> parameters = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      parameters.add(new Constant(types.get(i), value(message, types.get(i), formats.get(i))));
    }
    session.bind(portal, statement, parameters, formats(message));
    out.send('2');
  }

  private @Nullable Object value(Message message, SqlType type, Format format) {
    int length = message.integer();
    if (length == -1) {
      return null;
    }
    return format == Format.TEXT
        ? TextFormat.parse(type, message.text(length), session.timeZone())
        : BinaryFormat.decode(type, message.bytes(length).getBytes());
  }

  private static List<Format> formats(Message message) {
    return message.list(() -> Format.ofCode(message.unsignedShort()));
  }

  private void describe(Message message) {
    Optional<RowShape> shape;
    if (namesStatement(message)) {
      Session.Signature signature = session.describeStatement(message.string());
      ByteBuf types = out.begin('t').writeShort(signature.parameters().size());
      signature.parameters().forEach(type -> types.writeInt(type.oid()));
      out.end();
      shape = signature.columns().map(RowShape::text);
    } else {
      shape = session.describePortal(message.string());
    }
    shape.ifPresentOrElse(client::describe, () -> out.send('n'));
  }

  private void close(Message message) {
    if (namesStatement(message)) {
      session.closeStatement(message.string());
    } else {
      session.closePortal(message.string());
    }
    out.send('3');
  }

  private static boolean namesStatement(Message message) {
    return switch (message.character()) {
      case 'S' -> true;
      case 'P' -> false;
      default ->
          throw new SqlException(SqlState.PROTOCOL_VIOLATION, "expected a statement or a portal");
    };
  }
}
