package hearthcast.lab.record;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Ticket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaseLogTest {
    @Test
    void eachHoldersLeaseIsOneRowThatEndsAtExpiryOrWhenGivenUp(@TempDir Path dir) throws IOException {
        RunFacts run = new RunFacts("sim", "hearthcast", "test", 1, 1, 8, 0, 1, List.of("east"), true, 1, 0, 1);
        try (Recorder recorder = CsvRecorder.buffered(dir, "w", run);
                LeaseLog log = new LeaseLog(recorder)) {
            log.sought(ticket(7, 0, 100), 5, 50);
            log.sought(ticket(8, 0, 100), 6, 50);
            log.sought(ticket(9, 0, 100), 7, 50);
            log.sought(ticket(9, 0, 100), 8, 50);
            log.arrived(ticket(7, 0, 100), 10, 50);
            log.arrived(ticket(7, 0, 100), 12, 50);
            log.arrived(ticket(7, 0, 101), 13, 50);
            log.arrived(ticket(7, 1, 100), 20, 60);
            log.arrived(ticket(HomeId.ORIGIN, 0, 100), 20, 60);
            log.givenUp(ticket(7, 0, 100), 30);
            log.expire(40);
            log.givenUp(ticket(7, 1, 100), 70);
        }
        assertThat(Files.readAllLines(dir.resolve("record/leases-w.csv")))
                .containsExactly(
                        RowKind.LEASES.header(),
                        "7.3.0,7,100,10,30",
                        "7.3.0,7,101,13,50",
                        "7.3.1,7,100,20,60",
                        "8.3.0,8,100,6,6",
                        "9.3.0,9,100,8,8");
    }

    private static Ticket ticket(long box, int number, long holder) {
        return new Ticket(box, 3, number, holder, 0, 0, 32, 0, 0, 0);
    }
}
