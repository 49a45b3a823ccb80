package hearthcast.common.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JvmFlagsTest {
    @TempDir
    Path home;

    @ParameterizedTest
    @CsvSource({
        "scheduler, Nothing, Shenandoah",
        "scheduler, Shenandoah, Z",
        "scheduler, Shenandoah|ZGC, G1",
        "drill-fleet, Shenandoah, Z",
        "bench, Shenandoah, Z",
        "bench, ZGC, G1",
        "origin, Shenandoah|ZGC, G1",
        "box, Shenandoah|ZGC, Serial"
    })
    void theLauncherAndTheProgramChooseACollectorThatTheRuntimeHas(String command, String lacking, String chosen)
            throws IOException {
        Path java = install("runtime/bin/java", """
                #!/usr/bin/env bash
                lacking='%s'
                [[ $* =~ $lacking ]] && exit 1
                printf '%%s\\n' "$@"
                """.formatted(lacking));
        Path launcher = install("bin/hearthcast", Files.readString(Path.of("packaging/bin/hearthcast")));
        install("jvm/commands.conf", Bundled.text("/hearthcast/jvm/commands.conf"));

        List<String> launched = new ProcessBuilder(launcher.toString(), command)
                .start()
                .inputReader()
                .readAllLines();
        List<String> own = new JvmFlags(java).of(command, List.of());

        assertThat(own).filteredOn(flag -> flag.endsWith("GC")).containsExactly("-XX:+Use" + chosen + "GC");
        assertThat(launched)
                .filteredOn(flag -> flag.startsWith("-X"))
                .isEqualTo(own.stream().filter(flag -> flag.startsWith("-X")).toList());
    }

    @Test
    void aSchedulerKeepsSmallPointersOnALargeMachine() throws IOException {
        Path java = Path.of(System.getProperty("java.home"), "bin/java");
        List<String> command = new ArrayList<>(List.of(java.toString()));
        command.addAll(new JvmFlags(java).of("scheduler", List.of("-XX:MaxRAM=256g", "-Xms64m")));
        command.addAll(List.of("-XX:+PrintFlagsFinal", "-version"));

        assertThat(new ProcessBuilder(command).start().inputReader().readAllLines())
                .filteredOn(line -> line.contains(" UseCompressedOops "))
                .singleElement()
                .asString()
                .contains("= true");
    }

    @Test
    void aBoxsStackIsOneThatTheJvmTakesWithLargePages() {
        List<String> flags = new JvmFlags(Path.of(System.getProperty("java.home"), "bin/java")).of("box", List.of());

        assertThat(flags)
                .filteredOn(flag -> flag.matches("-Xss\\d+k"))
                .extracting(flag -> Integer.parseInt(flag.replaceAll("\\D", "")))
                .singleElement()
                .matches(kib -> kib >= 448);
    }

    @ParameterizedTest
    @CsvSource({"LANG, C", "LANG, xx_XX.UTF-8", "LC_TIME, xx_XX.UTF-8", "LC_PAPER, xx_XX.UTF-8", "PATH, tools"})
    void theLauncherHasJavaReadNamesInUtf8WhereTheLocaleIsAsciiOrMissing(String variable, String value)
            throws IOException {
        install("runtime/bin/java", """
                #!/bin/sh
                exec '%s/bin/java' -XshowSettings:properties -version
                """.formatted(System.getProperty("java.home")));
        install("tools/dirname", "#!/bin/sh\necho bin\n");
        install("jvm/commands.conf", "");
        install("bin/hearthcast", Files.readString(Path.of("packaging/bin/hearthcast")));
        ProcessBuilder launcher = new ProcessBuilder("bash", "bin/hearthcast").directory(home.toFile());
        launcher.environment().keySet().retainAll(List.of("PATH"));
        if (variable.startsWith("LC_")) {
            launcher.environment().put("LANG", "C.UTF-8");
        }
        launcher.environment().put(variable, value);

        assertThat(launcher.start().errorReader().readAllAsString()).contains("sun.jnu.encoding = UTF-8");
    }

    private Path install(String name, String text) throws IOException {
        Path file = home.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.setPosixFilePermissions(
                Files.writeString(file, text), PosixFilePermissions.fromString("rwx------"));
    }
}
