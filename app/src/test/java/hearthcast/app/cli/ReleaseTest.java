package hearthcast.app.cli;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.app.demo.DemoInfo;
import hearthcast.box.BoxInfo;
import hearthcast.box.EmbeddedBox;
import hearthcast.box.Household;
import hearthcast.common.io.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** One story, since each step needs the last: a copy of the sources, its release, that release's demo, the manual. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ReleaseTest {
    @TempDir
    static Path root;

    static Path checkout;
    static Path installed;
    static Path box;
    static Path library;
    static Path arm32;
    static Path android;
    static Process demo;

    @AfterAll
    static void stop() throws InterruptedException {
        if (demo != null) {
            demo.destroy();
            demo.waitFor(1, TimeUnit.MINUTES);
            demo.destroyForcibly();
        }
    }

    @Test
    @Order(1)
    void twoLaunchersAtOnceBuildOnceAndPrintOnlyResults() throws Exception {
        checkout = Files.createDirectory(root.resolve("a checkout"));
        Program.run(
                        "sh",
                        "-c",
                        "tar -c hearthcast pom.xml */pom.xml */src .mvn packaging scripts scenarios docs lab/docs LICENSE NOTICE *.md | tar -xC \"$0\"",
                        checkout.toString())
                .output();
        Files.writeString(checkout.resolve("lab/src/main/resources/leftover.txt"), "");

        try (ExecutorService terminals = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<Program> other = terminals.submit(() -> launch("--version"));
            List<Program> both = List.of(launch("--version"), other.get());

            assertThat(both).allSatisfy(run -> {
                assertThat(run.output()).matches("hearthcast [0-9.]+\n");
                assertThat(run.err()).doesNotContain("\033");
            });
            assertThat(both).filteredOn(run -> run.err().contains("Building")).hasSize(1);
        }
        assertThat(launch("--version").err()).isEmpty();
    }

    @Test
    @Order(2)
    void aReleaseIsBuiltAfreshWhenASourceHasBeenDeleted() throws Exception {
        Files.delete(checkout.resolve("lab/src/main/resources/leftover.txt"));
        Program release = launch("release", "--library", "out");
        library = unpack(release, "library");
        try (ExecutorService terminals = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<Program> ofBox = terminals.submit(() -> launch("release", "--box", "out"));
            Future<Program> ofArm32 = terminals.submit(() -> launch("release", "--box", "--arch=arm32", "out"));
            Future<Program> ofAndroid = terminals.submit(() -> launch("release", "--android", "out"));
            installed = unpack(launch("release", "out"), "some where");
            box = unpack(ofBox.get(), "box");
            arm32 = unpack(ofArm32.get(), "arm32");
            android = unpack(ofAndroid.get(), "android");
        }
        assertThat(launch("release", "--box", "--arch", "mips").err()).contains("arm64 or arm32");
        Program.run("rm", "-r", checkout.toString()).output();

        assertThat(release.err()).contains("Building");
        try (var jar = new ZipFile(installed.resolve("hearthcast.jar").toFile())) {
            assertThat(jar.getEntry("leftover.txt")).isNull();
        }
        assertThat(Stream.of("LICENSE", "NOTICE", "prometheus/alerts.yml", "etc/systemd/system/hearthcast-box.service"))
                .allMatch(file -> Files.exists(installed.resolve(file)));
    }

    @Test
    @Order(3)
    void theNoticeNamesEveryLibraryThatIsShipped() throws IOException {
        String notice = Files.readString(installed.resolve("NOTICE"));
        try (Stream<Path> jars = Files.list(installed.resolve("lib"))) {
            assertThat(jars.map(jar -> jar.getFileName().toString().replaceFirst("-.*", "-*")))
                    .isNotEmpty()
                    .allMatch(notice::contains);
        }
    }

    @Test
    @Order(3)
    void everyArchiveHasTheManualAndNoDeadLink() throws IOException {
        for (Path archive : List.of(installed, box, library, arm32, android)) {
            try (Stream<Path> files = Files.walk(archive)) {
                assertThat(files.filter(file -> file.toString().endsWith(".md"))
                                .filter(page -> !page.startsWith(archive.resolve("runtime"))))
                        .allSatisfy(ManualTest::assertThatLinksLeadSomewhere)
                        .map(archive::relativize)
                        .containsExactlyInAnyOrderElementsOf(Manual.pages());
            }
            assertThat(archive.resolve("README.md"))
                    .content()
                    .as("a link stays if it can, and otherwise names its file")
                    .contains("](CHANGELOG.md)")
                    .containsPattern("\\(`[^`.][^`]*` in the source\\)");
        }
    }

    @Test
    @Order(4)
    void itRunsTheDemoWithNoJavaInReach() throws Exception {
        Path path = Files.createDirectory(root.resolve("path"));
        Program.run(
                        "sh",
                        "-c",
                        "for tool in bash dirname readlink; do ln -s \"$(command -v $tool)\" \"$0\"; done",
                        path.toString())
                .output();
        Path log = root.resolve("demo.log");
        ProcessBuilder builder =
                new ProcessBuilder(installed.resolve("hearthcast").toString(), "demo").directory(installed.toFile());
        builder.environment().keySet().retainAll(List.of("HEARTHCAST_PORT_SHARE"));
        builder.environment().put("PATH", path.toString());
        demo = builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();

        DemoInfo info = await(installed.resolve("demo-data").resolve(DemoInfo.FILE), DemoInfo.class, demo, log);
        URLConnection segment =
                URI.create(info.sample()).resolve("360p/00.m4s").toURL().openConnection();

        try (InputStream bytes = segment.getInputStream()) {
            assertThat(bytes.readAllBytes())
                    .isEqualTo(Files.readAllBytes(installed.resolve("demo-data/sample/360p/00.m4s")));
        }
        assertThat(segment.getHeaderField("Hearthcast-Source")).isEqualTo("peer");
        if (OS.LINUX.isCurrentOs()) {
            assertThat(info.processes())
                    .as("none needs a temporary folder that it can run code from")
                    .flatMap(member -> Files.readAllLines(Path.of("/proc/" + member.pid() + "/maps")))
                    .filteredOn(mapping -> mapping.contains("libnetty"))
                    .isNotEmpty()
                    .allMatch(mapping -> mapping.contains(installed.getFileName() + "/native/"));
        }
        assertThat(info.processes())
                .allSatisfy(member -> assertThat(ProcessHandle.of(member.pid())
                                .orElseThrow()
                                .info()
                                .command()
                                .orElseThrow())
                        .startsWith(installed.toRealPath().toString()));
    }

    /** Those that use the demo run in turn beside it. The others only compute, so each has a folder and runs meanwhile. */
    @Test
    @Order(5)
    void theManualsExamplesRun() throws Exception {
        Map<Boolean, List<Manual.Block>> byUseOfDemo = Manual.pages().stream()
                .flatMap(page -> Manual.blocks(page).stream())
                .filter(block -> block.kind().equals("sh run"))
                .collect(Collectors.partitioningBy(block -> block.text().contains("demo-data")));

        assertThat(byUseOfDemo.get(true)).isNotEmpty();
        try (ExecutorService terminals = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<?>> apart = new ArrayList<>();
            for (Manual.Block example : byUseOfDemo.get(false)) {
                Path folder = Files.createTempDirectory(root, "example");
                for (String name : List.of("hearthcast", "scenarios")) {
                    Files.createSymbolicLink(folder.resolve(name), installed.resolve(name));
                }
                apart.add(terminals.submit(() -> runExample(example, folder)));
            }
            for (Manual.Block example : byUseOfDemo.get(true)) {
                runExample(example, installed);
            }
            for (Future<?> example : apart) {
                example.get();
            }
        }
    }

    @Test
    @Order(6)
    void theBoxAndTheLibraryComeWithoutServersOrHarness() throws IOException {
        for (Path archive : List.of(box, library)) {
            assertThat(archive.resolve("lib").toFile().list())
                    .anyMatch(jar -> jar.startsWith("hearthcast-client"))
                    .noneMatch(jar -> jar.matches("(ratis|hls|hearthcast-(raft|server|origin|lab)).*"));
        }
        try (var jar = new ZipFile(box.resolve("hearthcast.jar").toFile())) {
            assertThat(jar.stream()).noneMatch(entry -> entry.getName().contains("harness"));
        }
    }

    @Test
    @Order(7)
    void theBoxArchiveJoinsTheDemoAndPlays() throws Exception {
        // A checkout's build keeps jars under this name.
        joinsAndPlays(box.resolve("box"), box.resolve("hearthcast").toString());
    }

    /** On this Java. {@code tools/devices/run} tries them on their own. */
    @Test
    @Order(7)
    void soDoTheBackportedArchives() throws Exception {
        String java = System.getProperty("java.home");
        try (ExecutorService terminals = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> other = terminals.submit(() -> {
                joinsAndPlays(arm32.resolve("box"), "env", "JAVA_HOME=" + java, arm32 + "/hearthcast");
                return true;
            });
            joinsAndPlays(android.resolve("box"), java + "/bin/java", "-jar", android + "/hearthcast.jar");
            other.get();
        }
    }

    @Test
    @Order(7)
    void anEmbeddedBoxPlaysAndStartsAgainUnderItsId() throws Exception {
        Path join = installed.resolve("demo-data/join.json");
        List<Long> ids = new ArrayList<>();
        for (int start = 0; start < 2; start++) {
            try (EmbeddedBox embedded =
                            EmbeddedBox.start(join, root.resolve("embedded"), new Household(0, 1, 0), null, null);
                    InputStream bytes = URI.create(embedded.url("sample", "360p/00.m4s"))
                            .toURL()
                            .openStream()) {
                assertThat(installed.resolve("demo-data/sample/360p/00.m4s")).hasBinaryContent(bytes.readAllBytes());
                ids.add(embedded.id());
            }
        }
        assertThat(ids.getLast()).isEqualTo(ids.getFirst());
    }

    private static void joinsAndPlays(Path data, String... program) throws Exception {
        Path log = Files.createDirectory(data).resolveSibling("box.log");
        ProcessBuilder builder = new ProcessBuilder(program);
        builder.command()
                .addAll(List.of(
                        "box",
                        "--join=" + installed.resolve("demo-data/join.json"),
                        "--data=" + data,
                        "--gateway=127.0.0.1:0",
                        "--metrics=127.0.0.1:0"));
        Process process =
                builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();
        try {
            BoxInfo info = await(data.resolve(BoxInfo.FILE), BoxInfo.class, process, log);
            try (InputStream bytes = URI.create(info.gateway())
                    .resolve("/sample/360p/00.m4s")
                    .toURL()
                    .openStream()) {
                assertThat(installed.resolve("demo-data/sample/360p/00.m4s")).hasBinaryContent(bytes.readAllBytes());
            }
            try (InputStream metrics = URI.create(info.metrics()).toURL().openStream()) {
                assertThat(metrics.readAllBytes()).asString().contains("hearthcast_viewer_requests_total");
            }
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    @Order(8)
    void theLibraryArchiveRunsTheManualsExample() throws Exception {
        Path saved = root.resolve("saved.m4s");
        Program.run(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@" + library.resolve("required.options"),
                        "-cp",
                        library.resolve("lib/*").toString(),
                        "client/src/test/java/hearthcast/client/example/SaveTrack.java",
                        installed.resolve("demo-data/join.json").toString(),
                        root.resolve("viewer-data").toString(),
                        "sample",
                        saved.toString())
                .output();

        assertThat(Program.run("ffmpeg", "-nostdin", "-v", "error", "-i", saved.toString(), "-f", "framecrc", "-")
                        .output()
                        .lines())
                .hasSizeGreaterThan(500);
    }

    /** The application has a local repository of its own, and the build's stands in for Maven Central. */
    @Test
    @Order(9)
    void theLibraryArchiveIsAMavenDependency() throws Exception {
        Path application = root.resolve("application");
        Files.copy(
                Path.of("client/src/test/java/hearthcast/client/example/SaveTrack.java"),
                Files.createDirectories(application.resolve("src/main/java")).resolve("SaveTrack.java"));
        String manual = Manual.blocks(Path.of("docs/library.md")).stream()
                .filter(block -> block.kind().equals("xml"))
                .findFirst()
                .orElseThrow()
                .text()
                .replace("file:///opt/hearthcast-library/", library.toUri().toString())
                .replace(
                        "VERSION",
                        library.resolve("repository/hearthcast/hearthcast-client")
                                .toFile()
                                .list()[0]);
        Files.writeString(application.resolve("pom.xml"), """
                <project><modelVersion>4.0.0</modelVersion><groupId>a</groupId><artifactId>a</artifactId><version>1</version>
                <properties><maven.compiler.release>25</maven.compiler.release></properties>%s</project>""".formatted(manual));
        Files.writeString(application.resolve("settings.xml"), """
                <settings><mirrors><mirror><id>built</id><mirrorOf>central</mirrorOf><url>%s</url></mirror></mirrors></settings>""".formatted(
                        Path.of(System.getProperty("localRepository")).toUri()));
        ProcessBuilder maven = new ProcessBuilder(
                "mvn",
                "-B",
                "-q",
                "-s",
                "settings.xml",
                "-Dmaven.repo.local=local",
                "org.apache.maven.plugins:maven-compiler-plugin:3.16.0:compile");
        maven.environment().put("JAVA_HOME", System.getProperty("java.home"));
        Program built = Program.run(maven.directory(application.toFile()));

        assertThat(built.status()).as(built.out()).isZero();
        assertThat(application.resolve("target/classes/hearthcast/client/example/SaveTrack.class"))
                .exists();
    }

    @Test
    @Order(10)
    void aFolderThatJavaCannotRunFromIsRefusedByName() throws Exception {
        Path moved = Files.move(box, root.resolve("06:00"));

        Program version = Program.run(moved.resolve("hearthcast").toString(), "--version");

        assertThat(version.status()).isEqualTo(2);
        assertThat(version.err()).contains("colon", "06:00").hasLineCount(1);
    }

    /** The lines that start the demo and these tests are left out. */
    private static Program runExample(Manual.Block example, Path folder) throws IOException, InterruptedException {
        String script = example.text().replaceAll("(?m)^(\\./)?hearthcast (demo|test)\\b.*", "");
        ProcessBuilder shell = new ProcessBuilder("bash", "-euo", "pipefail", "-c", script).directory(folder.toFile());
        shell.environment().put("PATH", installed.resolve("bin") + ":" + System.getenv("PATH"));
        Program outcome = Program.run(shell);
        assertThat(outcome.status())
                .as("%s%n%s%s", example, outcome.out(), outcome.err())
                .isZero();
        return outcome;
    }

    private static <T> T await(Path file, Class<T> type, Process writer, Path log) throws InterruptedException {
        while (!Files.exists(file)) {
            assertThat(writer.waitFor(100, TimeUnit.MILLISECONDS))
                    .as(() -> Manual.read(log))
                    .isFalse();
        }
        return Json.MAPPER.readValue(file, type);
    }

    private static Path unpack(Program release, String name) throws IOException, InterruptedException {
        Path folder = Files.createDirectory(root.resolve(name));
        Program.run(new ProcessBuilder(
                                "tar",
                                "-xzf",
                                release.output().strip(),
                                "-C",
                                folder.toString(),
                                "--strip-components=1")
                        .directory(root.toFile()))
                .output();
        return folder;
    }

    private static Program launch(String... args) throws IOException, InterruptedException {
        List<String> command = Stream.concat(
                        Stream.of(checkout.resolve("hearthcast").toString()), Stream.of(args))
                .toList();
        return Program.run(new ProcessBuilder(command).directory(root.toFile()));
    }
}
