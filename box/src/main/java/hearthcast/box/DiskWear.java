package hearthcast.box;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * What this process has had written to disks, by the kernel's count. A count of its own would be a thirtieth of that on a busy
 * box, since each flushed receipt costs a whole page.
 */
final class DiskWear {
    private static final Path COUNTS = Path.of("/proc/self/io");
    private static final String WRITTEN = "write_bytes: ";

    private DiskWear() {}

    /** Only Linux counts, and not every build of it. */
    static boolean isKnown() {
        return !Double.isNaN(writtenBytes());
    }

    /** NaN if the kernel does not say. */
    static double writtenBytes() {
        try {
            return Files.readAllLines(COUNTS).stream()
                    .filter(line -> line.startsWith(WRITTEN))
                    .mapToDouble(line -> Double.parseDouble(line.substring(WRITTEN.length())))
                    .findAny()
                    .orElse(Double.NaN);
        } catch (IOException notCounted) {
            return Double.NaN;
        }
    }
}
