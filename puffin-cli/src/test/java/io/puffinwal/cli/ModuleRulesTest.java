package io.puffinwal.cli;

import static com.tngtech.archunit.base.DescribedPredicate.alwaysTrue;
import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMember;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import io.puffinwal.client.PuffinClientBuilder;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** The dependency rules of the shipped modules. */
class ModuleRulesTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.puffinwal");

  @Test
  void modulesDependOnlyOnLowerModules() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("protocol")
        .definedBy("io.puffinwal.protocol..")
        .layer("runtime")
        .definedBy("io.puffinwal.runtime..")
        .layer("client")
        .definedBy("io.puffinwal.client..")
        .layer("storage")
        .definedBy("io.puffinwal.storage..")
        .layer("server")
        .definedBy("io.puffinwal.server..")
        .layer("migration")
        .definedBy("io.puffinwal.migration..")
        .layer("ownership")
        .definedBy("io.puffinwal.ownership..")
        .layer("micrometer")
        .definedBy("io.puffinwal.micrometer..")
        .layer("testkit")
        .definedBy("io.puffinwal.testkit..")
        .layer("restore")
        .definedBy("io.puffinwal.restore..")
        .layer("backup")
        .definedBy("io.puffinwal.backup..")
        .layer("gateway")
        .definedBy("io.puffinwal.gateway..")
        .layer("console")
        .definedBy("io.puffinwal.console..")
        .layer("bench")
        .definedBy("io.puffinwal.bench..")
        .layer("cli")
        .definedBy("io.puffinwal.cli..")
        .whereLayer("protocol")
        .mayNotAccessAnyLayer()
        .whereLayer("runtime")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("client")
        .mayOnlyAccessLayers("protocol", "runtime")
        .whereLayer("storage")
        .mayOnlyAccessLayers("protocol", "runtime")
        .whereLayer("server")
        .mayOnlyAccessLayers("protocol", "runtime", "storage")
        .whereLayer("migration")
        .mayOnlyAccessLayers("protocol", "runtime", "storage", "server")
        .whereLayer("ownership")
        .mayOnlyAccessLayers("client")
        .whereLayer("micrometer")
        .mayOnlyAccessLayers("client", "ownership")
        .whereLayer("testkit")
        .mayOnlyAccessLayers("protocol", "runtime", "client", "server")
        .whereLayer("restore")
        .mayOnlyAccessLayers("protocol", "client")
        .whereLayer("backup")
        .mayOnlyAccessLayers("client", "ownership", "restore")
        .whereLayer("gateway")
        .mayOnlyAccessLayers("client", "ownership")
        .whereLayer("console")
        .mayOnlyAccessLayers("protocol", "runtime", "client")
        .whereLayer("bench")
        .mayOnlyAccessLayers("protocol", "runtime", "client", "ownership", "console")
        .whereLayer("cli")
        .mayNotBeAccessedByAnyLayer()
        .check(CLASSES);
  }

  /** The client's builder is the one public class that names the implementation. */
  @Test
  void packagesHaveNoCycles() {
    slices()
        .matching("io.puffinwal.(**)")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(belongToAnyOf(PuffinClientBuilder.class), alwaysTrue())
        .check(CLASSES);
  }

  @Test
  void writerHasNoClassCycles() {
    SliceAssignment byTopLevelClass =
        new SliceAssignment() {
          @Override
          public SliceIdentifier getIdentifierOf(JavaClass type) {
            return type.getPackageName().matches("io.puffinwal.client.internal.(append|writer)")
                ? SliceIdentifier.of(
                    type.getBaseComponentType().getName().replaceFirst("\\$.*", ""))
                : SliceIdentifier.ignore();
          }

          @Override
          public String getDescription() {
            return "top-level classes of the writer";
          }
        };
    slices().assignedFrom(byTopLevelClass).should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void onlyMetadataPackagesUseZooKeeper() {
    noClasses()
        .that()
        .resideOutsideOfPackages("..server.metadata", "..cli.zookeeper")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("org.apache.zookeeper..", "org.apache.curator..")
        .check(CLASSES);
  }

  @Test
  void toolsUseOnlyPublicClientApi() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.puffinwal.cli..",
            "io.puffinwal.backup..",
            "io.puffinwal.bench..",
            "io.puffinwal.console..",
            "io.puffinwal.gateway..",
            "io.puffinwal.micrometer..",
            "io.puffinwal.ownership..",
            "io.puffinwal.restore..",
            "io.puffinwal.testkit..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.puffinwal.client.*..")
        .check(CLASSES);
  }

  @Test
  void clientHasOnlyItsApiPackageAndInternalPackages() {
    classes()
        .that()
        .resideInAPackage("io.puffinwal.client..")
        .should()
        .resideInAnyPackage("io.puffinwal.client", "io.puffinwal.client.internal..")
        .check(CLASSES);
  }

  @Test
  void clientApiSignaturesNameNoInternalClass() {
    assertThat(CLASSES.getPackage("io.puffinwal.client").getClasses())
        .flatMap(JavaClass::getMembers)
        .filteredOn(member -> member.getModifiers().contains(JavaModifier.PUBLIC))
        .isNotEmpty()
        .flatMap(JavaMember::getAllInvolvedRawTypes)
        .noneMatch(
            resideInAnyPackage("..client.internal..", "io.puffinwal.protocol..", "io.netty.."));
  }

  /** The HTTP server for metrics and the zone proxy are the other users of sockets. */
  @Test
  void onlyTheRuntimeHoldsTheEventLoopAndTransport() {
    noClasses()
        .that()
        .resideOutsideOfPackages("io.puffinwal.runtime..", "..server.process", "..cli.proxy")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty.channel..", "io.netty.bootstrap..")
        .check(CLASSES);
  }

  /** The simulator can reproduce a run only if time, threads and randomness are injected. */
  @Test
  void stateMachinesUseNoSystemClockThreadOrGlobalRandom() {
    noClasses()
        .that(
            resideInAnyPackage(
                "io.puffinwal.protocol",
                "..protocol.cluster",
                "..protocol.message",
                "..ownership.internal.group",
                "..runtime.rpc",
                "io.puffinwal.migration",
                "..server.controller",
                "..server.join",
                "..server.node",
                "..server.read",
                "..server.repair",
                "..server.replica",
                "..server.session",
                "..server.usage"))
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethodWhere(target(name("randomUUID")))
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, ThreadLocalRandom.class)
        .check(CLASSES);
  }

  @Test
  void everyPackageIsNullMarked() {
    assertThat(CLASSES.stream().map(JavaClass::getPackage).distinct())
        .filteredOn(javaPackage -> !javaPackage.isAnnotatedWith(NullMarked.class))
        .isEmpty();
  }
}
