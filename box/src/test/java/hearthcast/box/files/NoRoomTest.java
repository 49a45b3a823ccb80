package hearthcast.box.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class NoRoomTest {
    /** The C library takes its language from the environment, so this needs a process of its own. */
    @Test
    void aFullDiskIsKnownInAnotherLanguage() throws Exception {
        assumeTrue(Files.exists(Path.of("/usr/share/locale/de/LC_MESSAGES/libc.mo")), "needs libc's German messages");
        ProcessBuilder java = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                NoRoomTest.class.getName());
        java.environment().put("LC_ALL", "C.UTF-8");
        java.environment().put("LANGUAGE", "de");
        Process process = java.redirectErrorStream(true).start();

        assertThat(process.getInputStream().readAllBytes()).asString().contains("/dev/full true", "/dev false");
    }

    public static void main(String[] args) {
        for (String file : new String[] {"/dev/full", "/dev"}) {
            try {
                Files.write(Path.of(file), new byte[1]);
            } catch (IOException e) {
                System.out.println(file + " " + NoRoom.caused(e) + " " + e.getMessage());
            }
        }
    }
}
