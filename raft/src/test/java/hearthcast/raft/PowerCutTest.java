package hearthcast.raft;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A killed process leaves its writes in the kernel's cache. Here all three replicas lose them, under load. */
@EnabledOnOs(OS.LINUX)
class PowerCutTest {
    @Test
    void noAcknowledgedCommandIsLostWhenAllReplicasLosePower(@TempDir Path temp) throws Exception {
        Platters platters = new Platters(temp);
        Path root = temp.resolve("disk");
        try (Processes group = new Processes(root)) {
            platters.syncAll(root);
            group.environment = platters.environment();
            // In a new log, after a snapshot, and after the log has begun another file.
            for (int commands : new int[] {20, 400, 1_200}) {
                group.start(0, 1, 2);
                group.awaitAllWell();
                for (int acked = 0; acked < commands; acked += 20) {
                    group.awaitAcks(20);
                }
                group.kill(0, 1, 2);
                platters.cutPower(root);
            }
            group.checkNothingLostOrDoubled();
        }
    }
}
