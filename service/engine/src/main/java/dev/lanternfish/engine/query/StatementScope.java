package dev.lanternfish.engine.query;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.DroppedRelation;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.LocationEntry;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.catalog.RoleEntry;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.catalog.settings.Settings;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.Deferral;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.statement.Workload;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.scheduler.Submitter;
import dev.lanternfish.scheduler.piece.PieceLog;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that one statement works with.
 *
 * @param refresh that of the materialized view whose query the statement is
 */
public record StatementScope(
    Services services,
    Caller caller,
    TrackedStatement tracked,
    List<Expr.Constant> parameters,
    @Nullable Refresh refresh,
    ReleasedTerms released) {
  public StatementScope(
      Services services, Caller caller, TrackedStatement tracked, List<Expr.Constant> parameters) {
    this(services, caller, tracked, parameters, null, new ReleasedTerms());
  }

  Optional<RelationEntry> refreshing() {
    return Optional.ofNullable(refresh).map(Refresh::entry);
  }

  /** For whom its plans run. */
  Submitter submitter() {
    return refresh == null ? caller : refresh;
  }

  /** See {@link Caller#loginName}. */
  public String login() {
    return caller.loginName();
  }

  /** See {@link Caller#role}. */
  public String role() {
    return caller.role();
  }

  /** The one who logged in, as the newest catalog has them. */
  Principal payer() {
    return Principal.of(caller.definitions(), login());
  }

  /** The caller's viewer or, in a refresh, the owner that the view has in the snapshot. */
  Viewer viewer() {
    Viewer own = caller.viewer();
    return refreshing()
        // A view that a job is still creating already belongs to the job's heir.
        .filter(view -> own.catalog().contains(Keyspace.RELATIONS, view.key()))
        .map(view -> new Viewer(view.access().owner(), own.catalog()))
        .orElse(own);
  }

  /** Whom {@code current_user} names, and whose rows the built-in tables show. */
  public Principal principal() {
    caller.checkUseOfViewer();
    return viewer().principal();
  }

  /**
   * Whom {@code session_user} names, and whose sessions, statements and jobs may be seen and
   * stopped. They count as an administrator only if their role is one.
   */
  public Principal sessionUser() {
    caller.checkUseOfViewer();
    return viewer().sessionUser();
  }

  /** Who answers for the statement in the newest catalog: the user, or a refreshed view's owner. */
  public Principal holder() {
    CatalogView newest = caller.definitions();
    return Principal.evenIfDropped(
        newest,
        refreshing()
            .map(view -> DroppedRelation.lastAccess(newest, view).owner())
            .orElseGet(this::role));
  }

  StatementScope forBuiltInTables() {
    return new StatementScope(
        services, caller.forBuiltInTables(), tracked, parameters, refresh, released);
  }

  /**
   * Fails with 42501 unless the newest catalog allows this. It is checked again while the statement
   * runs, at each fetch, and at the commit if the statement writes.
   */
  public void require(RequiredPrivilege need) {
    requireRole();
    require(role(), need);
  }

  /** After SET ROLE, losing the membership stops a statement as losing a privilege does. */
  public void requireRole() {
    if (!role().equals(login())) {
      require(login(), new RequiredPrivilege.ActsAs(role()));
    }
  }

  /** As {@link #require}, of the one who logged in. */
  void requireOfLogin(RequiredPrivilege need) {
    require(login(), need);
  }

  private void require(String role, RequiredPrivilege need) {
    CatalogView definitions = caller.definitions();
    Principal principal = Principal.of(definitions, role);
    if (!need.isMet(definitions, principal)) {
      // For the record of the refusal.
      tracked.need(need);
      need.check(definitions, principal);
    }
    transaction().need(role, need);
    requireWhileRunning(role, need);
  }

  /** Once the statement is bound, so that all that it reads is known. */
  public void requireCopyInto(RelationEntry target) {
    RequiredPrivilege.Copy.into(target, tracked.needs(), !viewer().user().equals(viewer().login()))
        .map(this::forCurrentUser)
        .ifPresent(this::require);
  }

  /** In a refresh, the need becomes that of the view's owner. */
  RequiredPrivilege forCurrentUser(RequiredPrivilege need) {
    return refreshing()
        .<RequiredPrivilege>map(view -> new RequiredPrivilege.InView(view, need))
        .orElse(need);
  }

  /** Cancels the statement once this is no longer met. Its commit does not need it. */
  void requireWhileRunning(RequiredPrivilege need) {
    requireWhileRunning(role(), need);
  }

  void requireWhileRunning(String role, RequiredPrivilege need) {
    tracked.need(need);
    if (!transaction().hasChanges()) {
      tracked.watch(role, need);
      return;
    }
    // What rests on the transaction's own changes cannot be checked from outside it. It may have
    // given a view another owner, though, and what that one needs can be.
    var committed = new CatalogView(services.catalog().cached());
    Principal principal = Principal.evenIfDropped(committed, role);
    Optional<RequiredPrivilege> ofNewOwner =
        need instanceof RequiredPrivilege.InView inView
            ? inView.forStagedOwner(caller.definitions())
            : Optional.empty();
    Stream.concat(Stream.of(need), ofNewOwner.stream())
        .filter(each -> each.isMet(committed, principal))
        .forEach(each -> tracked.watch(role, each));
  }

  /** Names relations in the statement's record that it needed no privilege for. */
  public void noteChanged(List<RelationEntry> relations) {
    relations.forEach(relation -> tracked.need(new RequiredPrivilege.OnRelation(relation, null)));
  }

  /** The same for a location, if there is one of that name. */
  public void noteChangedLocation(String name) {
    catalog()
        .get(LocationEntry.KEYSPACE, name)
        .ifPresent(
            location -> tracked.need(new RequiredPrivilege.OnLocation(name, location.url())));
  }

  public SqlTransaction transaction() {
    return caller.work();
  }

  public CatalogView catalog() {
    return transaction().catalog();
  }

  SystemCatalog system() {
    return services.system();
  }

  public Names names() {
    return new Names(this);
  }

  public void change(Edit edit) {
    transaction().change(edit);
  }

  public void changeRelation(RelationEntry relation, UnaryOperator<RelationEntry> update) {
    change(
        catalog ->
            catalog.put(
                Keyspace.RELATIONS, relation.key(), update.apply(catalog.latest(relation))));
  }

  /** Tells the client how the statement runs, and keeps that with its plan. */
  public void remark(String remark) {
    tracked.remark(remark);
    caller.notice(Notice.of(remark));
  }

  /** Whether IF NOT EXISTS applies, in which case the client is told. */
  public boolean skipsExisting(boolean ifNotExists, Keyspace<?> space, String name) {
    return skips(ifNotExists && catalog().contains(space, name), () -> space.duplicate(name));
  }

  /** Whether IF EXISTS applies, in which case the client is told. */
  public boolean skipsMissing(boolean ifExists, Keyspace<?> space, String name) {
    return skips(ifExists && !catalog().contains(space, name), () -> space.missing(name));
  }

  /** Returns the condition, and if it holds, turns the error into a notice. */
  public boolean skips(boolean condition, Supplier<SqlException> error) {
    if (condition) {
      caller.notice(Notice.of(error.get().getMessage() + ", skipping"));
    }
    return condition;
  }

  public Workload workload() {
    return tracked.workload(caller.definitions());
  }

  /** What the nodes are told about the statement, with the budgets that it has left. */
  public StatementContext context() {
    return context(caller.settings().models().cache(), Deferral.NONE);
  }

  StatementContext context(ModelSettings.Cache cache, Deferral deferral) {
    Settings settings = caller.settings();
    ModelSettings models = settings.models();
    return new StatementContext(
        tracked.id(),
        services.coordinators().self().name(),
        workload(),
        caller.now(),
        settings.timeZone(),
        new ModelSettings(
            models.errorPolicy(),
            cache,
            // What a write commits must be what later statements get.
            models.hedging() == ModelSettings.Hedging.EAGER && tracked.writes()
                ? ModelSettings.Hedging.ON
                : models.hedging(),
            models.subBatch(),
            remaining(models.budget()),
            caller.pieces().map(PieceLog::resumes).orElse(0),
            mayReadAllRows(),
            RoleEntry.saltOf(caller.definitions(), login()),
            refreshing()
                .flatMap(RelationEntry::materialized)
                .map(RelationEntry.Materialized::asker)
                .filter(first -> !first.equals(ownAsker()))
                .orElse(null),
            RoleEntry.sharingOf(caller.definitions(), login()),
            deferral));
  }

  public String ownAsker() {
    return StatementContext.askerOf(login(), RoleEntry.saltOf(caller.definitions(), login()));
  }

  /**
   * Whether the user could read all that the statement reads for them, in views or to change it.
   */
  private boolean mayReadAllRows() {
    return tracked.needs().stream().allMatch(this::mayRead);
  }

  /**
   * Whether row policies choose any rows that the statement reads, in views too. Ask once it is
   * bound.
   */
  public boolean isUnderPolicies() {
    return tracked.needs().stream().anyMatch(StatementScope::isUnderPolicies);
  }

  private static boolean isUnderPolicies(RequiredPrivilege need) {
    return need instanceof RequiredPrivilege.InView inView
        ? isUnderPolicies(inView.need())
        : need instanceof RequiredPrivilege.OnRelation on && on.readsRows() && !on.rows().all();
  }

  private boolean mayRead(RequiredPrivilege need) {
    return switch (need) {
      case RequiredPrivilege.InView(var _, RequiredPrivilege.OnRelation inner)
          when inner.readsRows() ->
          mayRead(inner);
      case RequiredPrivilege.InView(var _, RequiredPrivilege inner) ->
          inner.isMet(caller.definitions(), caller.principal());
      case RequiredPrivilege.OnRelation on when on.readsRows() ->
          caller.principal().mayRead(caller.definitions(), on.relation());
      default -> true;
    };
  }

  private ModelSettings.Budget remaining(ModelSettings.Budget budget) {
    CallStats spent = tracked.progress().calls();
    double cost = budget.cost() - spent.cost();
    return new ModelSettings.Budget(
        remaining(budget.calls(), spent.calls()),
        remaining(budget.tokens(), spent.inputTokens() + spent.outputTokens()),
        Math.max(0, cost));
  }

  private static long remaining(long limit, long spent) {
    return limit == Long.MAX_VALUE ? limit : Math.max(0, limit - spent);
  }
}
