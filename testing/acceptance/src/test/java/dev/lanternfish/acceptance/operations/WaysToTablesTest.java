package dev.lanternfish.acceptance.operations;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnitAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.lanternfish.catalog.AllowedRows;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.sql.BinderCatalog;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/**
 * A new way to a table's data must fail closed under row policies. If a list here has to grow,
 * first make the new class obey or refuse them, and add it to journal/ways-to-a-tables-data.md.
 */
class WaysToTablesTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages(
              "dev.lanternfish.sql",
              "dev.lanternfish.catalog",
              "dev.lanternfish.engine",
              "dev.lanternfish.server");

  @Test
  void onlyTheseAskForLessThanAllRows() {
    assertThat(
            callersOf(
                call ->
                    isOf(call, RequiredPrivilege.OnRelation.class)
                        && (call.getName().equals("grantAlone")
                            || call.getTarget().getRawParameterTypes().stream()
                                .anyMatch(type -> type.isEquivalentTo(AllowedRows.class)))))
        .isSubsetOf(
            "RequiredPrivilege",
            "StatementCatalog",
            "AppliedPolicies",
            "Authorizer",
            "TestedPrivileges");
  }

  @Test
  void onlyTheBindersGatesCheckAPrivilegeThatPoliciesNarrow() {
    assertThat(
            callersOf(
                call ->
                    call.getTargetOwner().isAssignableTo(BinderCatalog.class)
                        && call.getName().matches("check(Privilege|Returning|ByColumn)")))
        .isSubsetOf("BinderCatalog", "TableBinder", "Target", "Returning");
  }

  @Test
  void onlyTheseBuildAScan() {
    assertThat(
            callersOf(
                call ->
                    (isOf(call, Rel.Scan.class) && call.getName().equals("<init>"))
                        || (call.getTargetOwner().getSimpleName().equals("TableBinder")
                            && call.getName().equals("scan"))
                        || call.getName().equals("bindLoad")))
        .isSubsetOf(
            "Binder",
            "ChangedRows",
            "Compaction",
            "Copies",
            "FunctionTableBinder",
            "ModelTeacher",
            "Policies",
            "Recheck",
            "RemoteReads",
            "SearchScores",
            "StagedRows",
            "StatementBinder",
            "StoredAnswers",
            "StoredRows",
            "TableBinder",
            "TableRewrites",
            "UnlabelledCopies");
  }

  @Test
  void onlyTheseTakeATableFromATransaction() {
    assertThat(
            callersOf(
                call ->
                    isOf(call, SqlTransaction.class)
                        && call.getName().matches("table|tableAsOf|latest|describe")))
        .isSubsetOf(
            "AppliedPolicies",
            "AuditLog",
            "ColumnPrivileges",
            "ColumnRules",
            "Copies",
            "IndexCommands",
            "IndexTable",
            "JobSnapshots",
            "KeptAnswers",
            "MaterializedViews",
            "RandomAnswers",
            "Refresh",
            "RelationCommands",
            "RelationInfo",
            "ResultKey",
            "SchemaCommands",
            "SqlTransaction",
            "StaleViews",
            "StatementCatalog",
            "TableAlterations",
            "TableRewrites",
            "TargetRaces",
            "UnfilledViews",
            "ViewReplacement",
            "Writes");
  }

  private static boolean isOf(JavaCodeUnitAccess<?> call, Class<?> owner) {
    return call.getTargetOwner().isEquivalentTo(owner);
  }

  /** The simple names of top-level classes. */
  private static Set<String> callersOf(Predicate<JavaCodeUnitAccess<?>> isWay) {
    Set<String> callers =
        PRODUCT.stream()
            .filter(type -> type.getCodeUnitAccessesFromSelf().stream().anyMatch(isWay))
            .map(type -> type.getName().replaceAll(".*\\.|\\$.*", ""))
            .collect(toSet());
    assertThat(callers).isNotEmpty();
    return callers;
  }
}
