package hearthcast.lab;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The boundaries that let the simulator run the product's own cores, and keep its secrets from them. */
class ArchitectureTest {
    private static final String[] CORES = {"hearthcast.core..", "hearthcast.protocol.."};
    private static final JavaClasses PROGRAM = new ClassFileImporter()
            .withImportOption((ImportOption) location -> !location.contains("/test-classes/"))
            .importPackages("hearthcast");

    @Test
    void coresUseNothingOfTheProgramButEachOther() {
        noClasses()
                .that()
                .resideInAnyPackage(CORES)
                .should()
                .dependOnClassesThat(JavaClass.Predicates.resideInAPackage("hearthcast..")
                        .and(JavaClass.Predicates.resideOutsideOfPackages(CORES)))
                .check(PROGRAM);
    }

    @Test
    void coresHaveNoSocketsFilesOrThreads() {
        noClasses()
                .that()
                .resideInAnyPackage(CORES)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "java.net..",
                        "javax.net..",
                        "java.nio.channels..",
                        "java.nio.file..",
                        "java.util.concurrent",
                        "java.util.concurrent.locks",
                        "java.lang.foreign",
                        "io.netty..",
                        "org.apache.ratis..",
                        "org.slf4j..")
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching(
                        "java\\.io\\.(RandomAccess)?File.*|java\\.lang\\.(Thread|Process.*|Runtime)|java\\.util\\.Timer")
                .check(PROGRAM);
    }

    @Test
    void coresGetTimeAndChanceOnlyFromTheirHost() {
        Set<String> names =
                Set.of("nanoTime", "currentTimeMillis", "now", "random", "randomUUID", "parallel", "parallelStream");
        noClasses()
                .that()
                .resideInAnyPackage(CORES)
                .should()
                .accessTargetWhere(DescribedPredicate.describe(
                        "a clock, unseeded chance or a thread pool",
                        (JavaAccess<?> access) ->
                                access.getTargetOwner().getPackageName().startsWith("java.")
                                        && names.contains(access.getName())))
                .orShould()
                .callConstructor(java.util.Random.class)
                .orShould()
                .callConstructor(java.util.SplittableRandom.class)
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching("java\\.time\\.(Clock|InstantSource)|.*\\.SecureRandom")
                .check(PROGRAM);
    }

    @Test
    void nothingReachesTheCommandLineButItself() {
        noClasses()
                .that()
                .resideOutsideOfPackage("hearthcast..cli")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("hearthcast..cli")
                .check(PROGRAM);
    }

    /** The protocol counts as one package here, and so does the lab. */
    @Test
    void packagesHaveNoCycles() {
        slices().assignedFrom(new SliceAssignment() {
                    @Override
                    public SliceIdentifier getIdentifierOf(JavaClass type) {
                        return SliceIdentifier.of(
                                type.getPackageName().replaceFirst("^(hearthcast\\.(protocol|lab))\\..*", "$1"));
                    }

                    @Override
                    public String getDescription() {
                        return "packages";
                    }
                })
                .should()
                .beFreeOfCycles()
                .check(PROGRAM);
    }

    @Test
    void everySourcePackageIsCheckedForNulls() throws IOException {
        try (Stream<Path> files = Files.walk(Path.of("."))) {
            assertThat(files.filter(file -> file.toString().matches("\\./\\w+/src/main/java/.*\\.java"))
                            .map(Path::getParent)
                            .distinct())
                    .isNotEmpty()
                    .allSatisfy(folder -> assertThat(folder.resolve("package-info.java"))
                            .content()
                            .contains("@NullMarked"));
        }
    }
}
