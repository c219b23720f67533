package org.tidewater.rigs;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.conditions.ArchConditions.be;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noFields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noMembers;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaMember;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tidewater.network.topology.LedgerConfigs;
import org.tidewater.protocol.message.Message;

/** The lines that docs/architecture.md draws. */
class ArchitectureTest {
  private static final String PROTOCOL = "org.tidewater.protocol..";
  private static final String LEDGER = "org.tidewater.ledger..";
  private static final String REPLICA = "org.tidewater.replica..";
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
}
