package hearthcast.app;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

    /** Only a wait through its {@code Patience} tells a request how late the box's timers are. Two classes pace a body that has begun. */
    @Test
    void aGatewayDoesNotSleepBeforeItAnswers() {
        noClasses()
                .that()
                .resideInAPackage("hearthcast.box.gateway")
                .and()
                .haveNameNotMatching(".*\\.(FileSender|PartPace)")
                .should()
                .accessTargetWhere(DescribedPredicate.describe(
                        "a sleep", (JavaAccess<?> access) -> access.getName().equals("sleep")))
                .check(PROGRAM);
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("(**)").should().beFreeOfCycles().check(PROGRAM);
    }

    /**
     * {@code BadInput} alone keeps the name by which the library's users catch it. A test that needs a higher module keeps the package whose insides it looks at.
     */
    @Test
    void aPackageIsNamedAfterItsModule() throws IOException {
        assertThat(sources().stream()
                        .map(Path::toString)
                        .filter(file -> !file.matches("(\\w+)/src/\\w+/java/hearthcast/\\1/.*"))
                        .filter(file -> !Files.isDirectory(Path.of(file.replaceFirst(
                                "\\w+/src/test/java/hearthcast/(\\w+)/(.*)/.*", "$1/src/main/java/hearthcast/$1/$2")))))
                .containsExactlyInAnyOrder(
                        "common/src/main/java/hearthcast/BadInput.java",
                        "common/src/main/java/hearthcast/package-info.java");
    }

    @Test
    void noTwoClassesShareAName() throws IOException {
        assertThat(sources().stream()
                        .map(file -> file.getFileName().toString())
                        .filter(name -> !name.equals("package-info.java")))
                .doesNotHaveDuplicates();
    }

    @Test
    void everySourcePackageIsCheckedForNulls() throws IOException {
        assertThat(sources().stream()
                        .filter(file -> file.getName(2).endsWith("main"))
                        .map(Path::getParent)
                        .distinct())
                .isNotEmpty()
                .allSatisfy(folder -> assertThat(folder.resolve("package-info.java"))
                        .content()
                        .contains("@NullMarked"));
    }

    /** Tests too, from the repository's root. */
    private static List<Path> sources() throws IOException {
        List<Path> sources = new ArrayList<>();
        try (DirectoryStream<Path> modules =
                Files.newDirectoryStream(Path.of(""), module -> Files.exists(module.resolve("src")))) {
            for (Path module : modules) {
                try (Stream<Path> files = Files.walk(module.resolve("src"))) {
                    files.filter(file -> file.toString().endsWith(".java")).forEach(sources::add);
                }
            }
        }
        return sources;
    }
}
