package dev.lanternfish.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLSocket;

/** Takes a new connection through TLS, the start-up message and the password check. */
final class Handshake {
  private static final int SSL_REQUEST = 80877103;
  private static final int GSS_REQUEST = 80877104;
  private static final int CANCEL_REQUEST = 80877102;
  private static final int VERSION_3_0 = 3 << 16;
  private static final int MAX_MESSAGE_BYTES = 10_000;

  /** PostgreSQL's limit. A token with many groups is far longer than a password. */
  private static final int MAX_PASSWORD_BYTES = 65_535;

  private static final int AUTHENTICATION_OK = 0;
  private static final int CLEARTEXT_PASSWORD = 3;
  private static final int SASL = 10;
  private static final int SASL_CONTINUE = 11;
  private static final int SASL_FINAL = 12;

  /** A client that has proved who it is. */
  record Login(
      String user, String database, Map<String, String> settings, DataInputStream in, Outbox out) {}

  private final Backend backend;
  private final ServerTls tls;
  private Socket socket;
  private DataInputStream in;
  private Outbox out;

  Handshake(Socket socket, ServerTls tls, Backend backend) throws IOException {
    this.backend = backend;
    this.tls = tls;
    use(socket);
  }

  /** Empty if the client only came to cancel a statement, or was refused and told why. */
  Optional<Login> run() throws IOException {
    try {
      // A client asks for each kind of encryption at most once before its real first message.
      for (int attempt = 0; attempt < 3; attempt++) {
        Message first = Message.read(Message.STARTUP, in, MAX_MESSAGE_BYTES);
        int code = first.integer();
        switch (code) {
          case SSL_REQUEST -> startTls();
          case GSS_REQUEST -> socket.getOutputStream().write('N');
          case CANCEL_REQUEST -> {
            backend.cancel(new CancelKey(first.integer(), first.integer()));
            return Optional.empty();
          }
          default -> {
            return Optional.of(logIn(code, first));
          }
        }
      }
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "expected a start-up message");
    } catch (SqlException e) {
      out.fatal(e);
      return Optional.empty();
    }
  }

  // Nothing is buffered before the login, so no plain text can pass as if it had come through TLS.
  private void use(Socket next) throws IOException {
    socket = next;
    in = new DataInputStream(next.getInputStream());
    out = new Outbox(next.getOutputStream());
  }

  private void startTls() throws IOException {
    socket.getOutputStream().write('S');
    // The key exchange is most of a login's cost, and begins once the client's hello has come.
    var hello = new ByteArrayInputStream(new byte[] {in.readByte()});
    backend.awaitLoginTurn();
    use(tls.context().getSocketFactory().createSocket(socket, hello, true));
  }

  private Login logIn(int version, Message startup) throws IOException {
    if (version >> 16 != VERSION_3_0 >> 16) {
      throw SqlException.unsupported("frontend protocol " + (version >> 16));
    }
    if (!(socket instanceof SSLSocket) && !socket.getInetAddress().isLoopbackAddress()) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "connections from other machines must use TLS: set sslmode=require");
    }
    Map<String, String> settings = new LinkedHashMap<>();
    for (String name = startup.string(); !name.isEmpty(); name = startup.string()) {
      settings.put(name, startup.string());
    }
    negotiate(version, settings);
    String user = settings.remove("user");
    if (user == null) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "the start-up message names no user");
    }
    authenticate(user);
    // Logins that shared a write to the audit wake together.
    backend.awaitLoginTurn();
    String database = requireNonNullElse(settings.remove("database"), user);
    var buffered = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    return new Login(user, database, settings, buffered, out);
  }

  /** Declines a later minor version and any protocol extensions. */
  private void negotiate(int version, Map<String, String> settings) {
    List<String> extensions =
        settings.keySet().stream().filter(name -> name.startsWith("_pq_.")).toList();
    if (version != VERSION_3_0 || !extensions.isEmpty()) {
      out.begin('v').writeInt(VERSION_3_0).writeInt(extensions.size());
      extensions.forEach(out::string);
      out.end();
      extensions.forEach(settings::remove);
    }
  }

  private void authenticate(String user) throws IOException {
    String address = socket.getInetAddress().getHostAddress();
    Optional<Authenticator.Challenge> challenge = backend.logins().challenge(user, address);
    if (challenge.isPresent()) {
      exchangeScram(challenge.get());
    } else {
      // The connection is encrypted, or within this machine.
      sendAuthentication(CLEARTEXT_PASSWORD, "");
      backend.logins().admit(user, address, awaitPasswordMessage().string());
    }
    sendAuthentication(AUTHENTICATION_OK, "");
  }

  private void exchangeScram(Authenticator.Challenge challenge) throws IOException {
    byte[] binding = socket instanceof SSLSocket ? tls.channelBinding().orElse(null) : null;
    sendAuthentication(SASL, String.join("\0", ScramExchange.mechanisms(binding)) + "\0\0");
    Message initial = awaitPasswordMessage();
    var scram =
        new ScramExchange(
            challenge.verifier(), binding, initial.string(), initial.text(initial.integer()));
    sendAuthentication(SASL_CONTINUE, scram.serverFirst());
    Message proof = awaitPasswordMessage();
    Optional<String> serverFinal = scram.serverFinal(proof.text(proof.body().remaining()));
    challenge.admit(serverFinal.isPresent());
    sendAuthentication(SASL_FINAL, serverFinal.orElseThrow());
  }

  private void sendAuthentication(int code, String data) {
    out.begin('R').writeInt(code).writeCharSequence(data, UTF_8);
    out.end();
  }

  private Message awaitPasswordMessage() throws IOException {
    out.flush();
    Message message = Message.read((char) in.readUnsignedByte(), in, MAX_PASSWORD_BYTES);
    if (message.type() != 'p') {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "expected a password message");
    }
    return message;
  }
}
