package dev.lanternfish.engine.access;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.catalog.Bootstrap;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RoleEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.audit.AuditLog;
import dev.lanternfish.engine.audit.AuditRecord;
import dev.lanternfish.engine.audit.AuditRecord.Field;
import dev.lanternfish.engine.coordination.Coordinators;
import dev.lanternfish.engine.coordination.PeerVersions;
import dev.lanternfish.pgwire.Authenticator;
import dev.lanternfish.pgwire.ScramVerifier;
import dev.lanternfish.store.catalog.Catalog;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks, throttles and records every login, to SQL, the console or the REST catalog. */
public final class Logins implements Authenticator {
  private static final Logger LOG = LoggerFactory.getLogger(Logins.class);

  private static final Duration SILENCE = Duration.ofSeconds(2);

  private final Catalog store;
  private final AuditLog audit;
  private final Coordinators coordinators;
  private final PeerVersions versions;
  private final LoginThrottle throttle = new LoginThrottle(System::nanoTime);

  /** A change of the issuer's settings starts afresh. */
  private final Cache<Issuer, IssuerKeys> issuerKeys =
      CacheBuilder.newBuilder().maximumSize(1).build();

  public Logins(Catalog store, AuditLog audit, Coordinators coordinators, PeerVersions versions) {
    this.coordinators = coordinators;
    this.store = store;
    this.audit = audit;
    this.versions = versions;
  }

  /**
   * The exchange and the audit's write run beside the read of the catalog, so that a login waits
   * for one round trip to the store. See journal/an-idle-cluster.md.
   */
  @Override
  public Optional<Challenge> challenge(String user, String address) {
    // A tool may have just reset the administrator's password.
    boolean mayGuess =
        !user.equals(Bootstrap.ADMINISTRATOR) && store.silence().compareTo(SILENCE) <= 0;
    CompletableFuture<Optional<ScramVerifier>> newest =
        CompletableFuture.supplyAsync(() -> verifier(user), Thread::startVirtualThread);
    Optional<ScramVerifier> guess =
        mayGuess
                && !versions
                    .mayBeBehind()
                    .applyToEither(newest.handle((_, _) -> true), it -> it)
                    .join()
            ? lastKnownVerifier(user)
            : Optional.empty();
    return guess.or(() -> await(newest)).map(asked -> new Exchange(user, address, asked, newest));
  }

  private static <T> T await(CompletableFuture<T> read) {
    try {
      return read.join();
    } catch (CompletionException e) {
      throw SqlException.from(e);
    }
  }

  /** Lets nobody in before the newest catalog has confirmed the verifier that was asked about. */
  private final class Exchange implements Challenge {
    private final String user;
    private final String address;
    private final ScramVerifier asked;
    private final CompletableFuture<Optional<ScramVerifier>> newest;

    Exchange(
        String user,
        String address,
        ScramVerifier asked,
        CompletableFuture<Optional<ScramVerifier>> newest) {
      this.user = user;
      this.address = address;
      this.asked = asked;
      this.newest = newest;
    }

    @Override
    public ScramVerifier verifier() {
      return asked;
    }

    @Override
    public void admit(boolean proved) {
      if (!proved || newest.isDone()) {
        confirm(proved);
      }
      Optional<Duration> delay = throttle.delay(user, address, proved);
      delay.ifPresent(Uninterruptibles::sleepUninterruptibly);
      CompletableFuture<?> recorded = conclude(user, address, delay.map(_ -> proved), "");
      confirm(proved);
      recorded.join();
    }

    /**
     * The client cannot be asked again. A failed proof needs only to have had the right salt, which
     * is all that two decoys share.
     */
    private void confirm(boolean proved) {
      try {
        if (await(newest)
            .filter(now -> proved ? now.equals(asked) : now.salt().equals(asked.salt()))
            .isEmpty()) {
          throw new SqlException(
              SqlState.CANNOT_CONNECT_NOW,
              "user \"%s\" was changed during this login: try again".formatted(shown(user)));
        }
      } catch (SqlException e) {
        throw refused(user, address, e);
      }
    }
  }

  /**
   * The stored password of a user, or one that nothing matches. Empty if another service checks
   * this user's password.
   */
  public Optional<ScramVerifier> verifier(String user) {
    if (store.silence().compareTo(SILENCE) > 0) {
      // Or the client would wait for the store, only to be told to go elsewhere.
      coordinators.checkNotCutOff();
    }
    return verifierIn(new CatalogView(store.snapshot()), user);
  }

  /** As {@link #verifier}, by the catalog as this coordinator last read it. */
  public Optional<ScramVerifier> lastKnownVerifier(String user) {
    return verifierIn(new CatalogView(store.cached()), user);
  }

  private static Optional<ScramVerifier> verifierIn(CatalogView catalog, String user) {
    Optional<RoleEntry> role = catalog.get(Keyspace.ROLES, user);
    if (role.map(RoleEntry::password).isEmpty()
        && (Directory.of(catalog).isPresent() || Issuer.of(catalog).isPresent())) {
      return Optional.empty();
    }
    return role.filter(RoleEntry::login)
        .map(RoleEntry::password)
        .or(() -> Optional.of(ScramVerifier.decoy(Bootstrap.secret(catalog) + user)));
  }

  /**
   * Logs in the user that a token names, and returns that name.
   *
   * @throws SqlException if it is refused
   */
  public String admitBearer(String token, String address) {
    String user =
        Issuer.of(new CatalogView(store.snapshot()))
            .flatMap(issuer -> issuer.claimedUser(token))
            .orElseThrow(
                () ->
                    refused(
                        "",
                        address,
                        new SqlException(
                            SqlState.INVALID_PASSWORD,
                            "the token names no user of this cluster's issuer")));
    admit(user, address, token);
    return user;
  }

  @Override
  public void admit(String user, String address, String password) {
    var reason = new StringBuilder();
    Optional<Boolean> verdict;
    try {
      Optional<ScramVerifier> stored = verifier(user);
      verdict =
          throttle.check(
              user,
              address,
              () ->
                  stored
                      .map(verifier -> matches(verifier, password))
                      .orElseGet(() -> askElsewhere(user, password, reason::append)));
    } catch (SqlException e) {
      throw refused(user, address, e);
    }
    conclude(user, address, verdict, reason.toString()).join();
  }

  /**
   * A user chooses how costly this is, and a virtual thread would keep its core from the others.
   */
  private static boolean matches(ScramVerifier verifier, String password) {
    return CompletableFuture.supplyAsync(
            () -> verifier.matches(password), Thread.ofPlatform().name("password").daemon()::start)
        .join();
  }

  /**
   * Throws a refusal. For a success, it completes once the login has waited enough for its record.
   *
   * @param verdict empty if the attempt got no turn
   * @param reason what a refusal adds to its message
   */
  private CompletableFuture<?> conclude(
      String user, String address, Optional<Boolean> verdict, String reason) {
    if (verdict.orElse(false)) {
      // A full store must not shut out those who can repair it, so the login goes on regardless.
      return keep(record(AuditRecord.Event.LOGIN, user, address))
          .orTimeout(SILENCE.toMillis(), TimeUnit.MILLISECONDS)
          .exceptionally(_ -> null);
    }
    throw refused(
        user,
        address,
        new SqlException(
            verdict.isPresent()
                ? SqlState.INVALID_PASSWORD
                : SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
            (verdict.isPresent()
                        ? "password authentication failed for user \"%s\""
                        : "too many failed logins for user \"%s\" from this address: try again shortly")
                    .formatted(shown(user))
                + reason));
  }

  /** A token that was entered as the name must not reach the audit. */
  private static String shown(String user) {
    return Issuer.looksLikeToken(user) ? "(a token)" : user;
  }

  /** Records a refusal, and returns it. */
  private SqlException refused(String user, String address, SqlException refusal) {
    var _ =
        keep(
            record(AuditRecord.Event.REFUSAL, user, address)
                .with(Field.ERROR_CODE, refusal.state().code())
                .with(Field.ERROR, refusal.getMessage()));
    return refusal;
  }

  private CompletableFuture<@Nullable Void> keep(AuditRecord record) {
    return audit.keepSoon(audit.add(record));
  }

  private AuditRecord record(AuditRecord.Event event, String user, String address) {
    return new AuditRecord(
            event, shown(user), RoleEntry.idOf(new CatalogView(store.cached()), user))
        .with(Field.CLIENT, address);
  }

  /** A token never goes to the directory. */
  private boolean askElsewhere(String user, String password, Consumer<String> reason) {
    if (!Issuer.looksLikeToken(password)
        || !(Issuer.of(new CatalogView(store.cached())).orElse(null) instanceof Issuer issuer)) {
      return askDirectory(user, password);
    }
    IssuerKeys keys =
        issuerKeys
            .asMap()
            .computeIfAbsent(
                issuer, _ -> new IssuerKeys(() -> Discovery.keysOf(issuer), System::nanoTime));
    return switch (issuer.check(user, password.strip(), keys, Instant.now())) {
      case Issuer.Valid(Set<String> groups) ->
          enrol(user, groups, role -> !role.superuser() && role.password() == null);
      case Issuer.Invalid(String flaw) -> {
        reason.accept(": the token " + flaw);
        yield false;
      }
    };
  }

  private boolean askDirectory(String user, String password) {
    Optional<Set<String>> groups;
    try {
      groups =
          Directory.of(new CatalogView(store.cached())).flatMap(ldap -> ldap.logIn(user, password));
    } catch (SqlException e) {
      LOG.warn("The LDAP server could not check a password: {}", String.valueOf(e.getCause()));
      throw e;
    }
    return groups.isPresent() && enrol(user, groups.get(), _ -> true);
  }

  /** Gives an eligible user the roles of their groups, and says whether they may log in. */
  private boolean enrol(String user, Set<String> groups, Predicate<RoleEntry> isEligible) {
    Edit update =
        catalog -> {
          if (catalog.get(Keyspace.ROLES, user).stream().allMatch(isEligible)) {
            DirectoryRoles.update(catalog, user, groups);
          }
        };
    return new CatalogView(store.commit(update::changeOf))
        .get(Keyspace.ROLES, user)
        .filter(RoleEntry::login)
        .filter(isEligible)
        .isPresent();
  }
}
