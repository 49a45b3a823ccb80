package hearthcast.transport.net;

import static org.assertj.core.api.Assertions.assertThat;

import static hearthcast.transport.media.TestSegments.segment;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class SlewedClockTest {
    private static final long KEY = 42;
    private static final int CAP = 100_000;

    @Test
    @EnabledOnOs(OS.LINUX)
    void anOriginKeepsToItsCapWhileTheMonotonicClockRunsFast(@TempDir Path dir) throws Exception {
        String library = dir.resolve("slew.so").toString();
        run("gcc", "-shared", "-fPIC", "-o", library, "transport/src/test/resources/slew.c");
        run(
                "env",
                "LD_PRELOAD=" + library,
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "@common/src/main/resources/hearthcast/jvm/required.options",
                "-cp",
                System.getProperty("java.class.path"),
                SlewedClockTest.class.getName());
    }

    public static void main(String[] args) throws Exception {
        AtomicLong firstUs = new AtomicLong();
        try (OriginRig rig = new OriginRig(true, 1, 1, CAP, _ -> firstUs.compareAndSet(0, KernelClock.unslewedUs()));
                Socket home = rig.connect()) {
            rig.segments.put(KEY, segment(KEY, 10 * CAP));
            home.getOutputStream().write(OriginRig.request(KEY));

            assertThat(home.getInputStream().readNBytes(2 * CAP)).hasSize(2 * CAP);
            assertThat(KernelClock.unslewedUs() - firstUs.get()).isGreaterThan(2_000_000);
        }
    }

    private static void run(String... command) throws Exception {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        List<String> said = process.inputReader().readAllLines();
        assertThat(process.waitFor()).as("%s", said).isZero();
    }
}
