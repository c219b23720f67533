package org.tidewater.rigs;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.conditions.ArchConditions.be;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noFields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noMembers;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.domain.AccessTarget;
import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaMember;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.StateMachine;
import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.agreement.AgreementRow;
import org.tidewater.ledger.attempt.AttemptRow;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.context.Closures;
import org.tidewater.ledger.instruction.Blocker;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.network.topology.LedgerConfigs;
import org.tidewater.protocol.message.Message;
import org.tidewater.replica.backup.BackupReader;
import org.tidewater.replica.log.EntryBody;

/** The lines that docs/internals/architecture.md draws. */
class ArchitectureTest {
  private static final String PROTOCOL = "org.tidewater.protocol..";
  private static final String LEDGER = "org.tidewater.ledger..";
  private static final String REPLICA = "org.tidewater.replica..";

  /** Those of the ledger that serve its own instructions. */
  private static final List<String> TRADE_PACKAGES =
      List.of(
          "agreement",
          "attempt",
          "instruction",
          "funding",
          "admission",
          "calendar",
          "instrument",
          "naming",
          "partial",
          "listing",
          "lifecycle",
          "intake",
          "recovery",
          "trade");

  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("org.tidewater");

  private static ArchRule hasNoClockThreadOrIo(String... packages) {
    return noClasses()
        .that()
        .resideInAnyPackage(packages)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.lang\\.Thread.*|java\\.net\\..*|java\\.nio\\.(file|channels)\\..*|java\\.io\\.File.*"
                + "|java\\.security\\.SecureRandom|java\\.util\\.concurrent\\.(Executors|ThreadLocalRandom)")
        .orShould()
        .callMethodWhere(
            describe(
                "it reads a real clock",
                call ->
                    call.getTarget()
                        .getFullName()
                        .matches(
                            "java\\.(lang\\.System\\.(currentTimeMillis|nanoTime)|time\\.\\w+\\.(now|system|tick)).*")));
  }

  @Test
  void whatTheSimulatorRunsReachesTheWorldOnlyThroughPorts() {
    hasNoClockThreadOrIo(PROTOCOL, LEDGER, REPLICA).check(PRODUCT);
    assertThatThrownBy(() -> hasNoClockThreadOrIo("org.tidewater.server..").check(PRODUCT))
        .hasMessageContaining("was violated");
  }

  @Test
  void theClientTimesItsCallsByItsLoopsClockAlone() {
    noClasses()
        .that()
        .resideInAPackage("org.tidewater.api.client..")
        .should()
        .callMethod(System.class, "nanoTime")
        .check(PRODUCT);
  }

  @Test
  void theStateMachineHasNoRandomnessUnorderedTablesOrFloatingPoint() {
    noClasses()
        .that()
        .resideInAnyPackage(PROTOCOL, LEDGER)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.util\\.(Hash|IdentityHash|WeakHash|concurrent\\.|random\\.|Random|SplittableRandom).*")
        .check(PRODUCT);
    noMembers()
        .that()
        .areDeclaredInClassesThat()
        .resideInAnyPackage(PROTOCOL, LEDGER)
        .should(be(describe("floating point", ArchitectureTest::usesFloatingPoint)))
        .check(PRODUCT);
  }

  private static boolean usesFloatingPoint(JavaMember member) {
    Stream<JavaClass> types =
        member instanceof JavaCodeUnit code
            ? Stream.concat(
                code.getRawParameterTypes().stream(), Stream.of(code.getRawReturnType()))
            : Stream.of(((JavaField) member).getRawType());
    return types
        .map(JavaClass::getSimpleName)
        .anyMatch(Set.of("float", "double", "Float", "Double")::contains);
  }

  @Test
  void aNeighbourMessageCannotHoldTextOrAnAccount() {
    classes()
        .that()
        .resideInAPackage(PROTOCOL)
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(PROTOCOL, "java..", "org.jspecify..", "")
        .check(PRODUCT);
    noClasses()
        .that()
        .implement(Message.class)
        .should()
        .dependOnClassesThat()
        .haveSimpleName("LedgerName")
        .check(PRODUCT);
    noFields()
        .that()
        .areDeclaredInClassesThat()
        .implement(Message.class)
        .should()
        .haveRawType(String.class)
        .check(PRODUCT);
  }

  @Test
  void theCheckerAndTheClientKnowNothingOfTheLedger() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "org.tidewater.harness..",
            "org.tidewater.network..",
            "org.tidewater.api..",
            "org.tidewater.files..")
        .and()
        .doNotBelongToAnyOf(LedgerConfigs.class)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(LEDGER, REPLICA)
        .check(PRODUCT);
  }

  @Test
  void theNodesJarKnowsNothingOfTheRigs() {
    String[] rigs = {
      "org.tidewater.harness..", "org.tidewater.simulator..", "org.tidewater.rigs.."
    };
    noClasses()
        .that()
        .resideOutsideOfPackages(rigs)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(rigs)
        .check(PRODUCT);
  }

  @Test
  void aNodeKnowsNothingOfTheNetworksShape() {
    noClasses()
        .that()
        .resideInAnyPackage(LEDGER, REPLICA, "org.tidewater.server..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("org.tidewater.network..", "org.tidewater.cli..")
        .check(PRODUCT);
  }

  /** A backup is the one thing that is changed outside the log, before any replica has it. */
  @Test
  void onlyTheLogChangesALedger() {
    changeNoLedger(BackupReader.class, EntryBody.class).check(PRODUCT);
    assertThatThrownBy(() -> changeNoLedger(EntryBody.class).check(PRODUCT))
        .hasMessageContaining("markFromBackup");
    assertThatThrownBy(() -> changeNoLedger(BackupReader.class).check(PRODUCT))
        .hasMessageContaining("applyAll");
  }

  private static ArchRule changeNoLedger(Class<?>... except) {
    return noClasses()
        .that()
        .resideInAnyPackage(REPLICA, "org.tidewater.server..")
        .and()
        .doNotBelongToAnyOf(except)
        .should()
        .accessTargetWhere(describe("it changes a ledger", ArchitectureTest::changesALedger));
  }

  /** What a reader can reach has no query that gives nothing, or a command's result. */
  private static boolean changesALedger(JavaAccess<?> access) {
    return access.getTarget() instanceof AccessTarget.CodeUnitAccessTarget target
        && Stream.of(
                StateMachine.class,
                Recovery.class,
                Credentials.class,
                Closures.class,
                Links.class,
                Link.class)
            .anyMatch(target.getOwner()::isAssignableTo)
        && !target.getName().equals("<init>")
        && (target.getName().matches("apply.*|accept")
            || target.getRawReturnType().isEquivalentTo(void.class)
            || target.getRawReturnType().isEquivalentTo(Result.class));
  }

  @Test
  void noScaleComesFromTheJvm() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .haveFullyQualifiedName("java.util.Currency")
        .check(PRODUCT);
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("org.tidewater.(**)").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void eachPackageOfATradeUsesOnlyThoseBeforeIt() {
    for (int place = 1; place < TRADE_PACKAGES.size(); place++) {
      noClasses()
          .that()
          .resideInAnyPackage(inLedger(TRADE_PACKAGES.subList(0, place)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(inLedger(List.of(TRADE_PACKAGES.get(place))))
          .check(PRODUCT);
    }
    noClasses()
        .that()
        .resideInAPackage("org.tidewater.ledger.*..")
        .and()
        .resideOutsideOfPackages(inLedger(TRADE_PACKAGES))
        .and()
        .resideOutsideOfPackages(inLedger(List.of("migration")))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(inLedger(TRADE_PACKAGES))
        .check(PRODUCT);
  }

  private static String[] inLedger(List<String> packages) {
    return packages.stream().map(name -> "org.tidewater.ledger." + name).toArray(String[]::new);
  }

  @Test
  void onlyAnAttemptMovesALegAndOnlyNamingPairsASide() {
    onlyMayCall("attempt", "become", AttemptRow.Giving.class);
    onlyMayCall("attempt", "become", AttemptRow.Getting.class);
    onlyMayCall("naming", "become", AgreementRow.Pairing.class);
  }

  @Test
  void eachBlockerIsNamedInOnePackageOnly() {
    JavaClass blockers = PRODUCT.get(Blocker.class);
    for (Blocker blocker : Blocker.values()) {
      assertThat(blockers.getField(blocker.name()).getAccessesToSelf())
          .map(JavaAccess::getOriginOwner)
          .filteredOn(type -> !type.equals(blockers))
          .map(JavaClass::getPackageName)
          .satisfies(packages -> assertThat(Set.copyOf(packages)).as(blocker.name()).hasSize(1));
    }
  }

  /** A record's own methods, and a restore, may too. */
  private static void onlyMayCall(String owner, String method, Class<?> argument) {
    assertThat(
            PRODUCT.stream()
                .filter(type -> !type.getSimpleName().matches("\\w+Row|InstructionCodec"))
                .flatMap(type -> type.getMethodCallsFromSelf().stream())
                .filter(call -> call.getName().equals(method))
                .filter(call ->
                    call.getTarget().getRawParameterTypes().stream()
                        .anyMatch(type -> type.isEquivalentTo(argument)))
                .map(call -> call.getOriginOwner().getPackageName()))
        .containsOnly(inLedger(List.of(owner)));
  }

  @Test
  void atMostFiveClassesOfATradeDependOnOneAnother() {
    Set<String> packages = Set.of(inLedger(TRADE_PACKAGES));
    Map<String, Set<String>> uses = new HashMap<>();
    PRODUCT.stream()
        .filter(type -> packages.contains(type.getPackageName()))
        .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
        .forEach((Dependency use) ->
            uses.computeIfAbsent(fileOf(use.getOriginClass()), _ -> new HashSet<>())
                .add(fileOf(use.getTargetClass())));
    assertThat(uses.keySet())
        .isNotEmpty()
        .allSatisfy(one ->
            assertThat(
                    reachedFrom(one, uses).stream()
                        .filter(other -> reachedFrom(other, uses).contains(one)))
                .hasSizeLessThanOrEqualTo(5));
  }

  private static String fileOf(JavaClass type) {
    return type.getName().replaceFirst("\\$.*", "");
  }

  private static Set<String> reachedFrom(String start, Map<String, Set<String>> uses) {
    Set<String> reached = new HashSet<>();
    for (Deque<String> next = new ArrayDeque<>(List.of(start)); !next.isEmpty(); ) {
      uses.getOrDefault(next.remove(), Set.of()).stream().filter(reached::add).forEach(next::add);
    }
    return reached;
  }
}
