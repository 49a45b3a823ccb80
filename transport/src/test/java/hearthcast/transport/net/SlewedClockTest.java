package hearthcast.transport.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class SlewedClockTest {
    private static final int CAP = 100_000;

    @Test
    @EnabledOnOs(OS.LINUX)
    void anOriginKeepsToItsCapWhileTheMonotonicClockRunsFast(@TempDir Path dir) throws Exception {
        // Only the quick form gets this far without it.
        assumeTrue(new ProcessBuilder("sh", "-c", "command -v gcc").start().waitFor() == 0, "gcc is not installed");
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

    /** A debt is never spilled, so a late thread does not hide a fast clock. */
    public static void main(String[] args) throws Exception {
        try (OriginRig rig = OriginRig.atRate(true, CAP)) {
            Pacer pacer = rig.uploaders.pacer;
            Flow flow = new IdleFlow(rig.uploaders.uploaders.getFirst().turns);
            long startUs = KernelClock.unslewedUs();
            synchronized (pacer) {
                pacer.onAdded(4 * CAP);
                while (pacer.take(flow, 1) == 0) {
                    pacer.remove(flow);
                    Thread.onSpinWait();
                }
            }
            assertThat(KernelClock.unslewedUs() - startUs).isGreaterThan(4_000_000);
        }
    }

    private static final class IdleFlow extends Flow {
        IdleFlow(FlowTurns turns) {
            super(turns);
        }

        @Override
        int level() {
            return 0;
        }

        @Override
        long readyBytes() {
            return 1;
        }

        @Override
        void send(int bytes) {}

        @Override
        long unsentBytes() {
            return 0;
        }

        @Override
        void onCaughtUp() {}

        @Override
        void abort() {}

        @Override
        boolean isOver() {
            return false;
        }
    }

    private static void run(String... command) throws Exception {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        List<String> said = process.inputReader().readAllLines();
        assertThat(process.waitFor()).as("%s", said).isZero();
    }
}
