package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.app.cli.KeyCommands;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.common.process.Resources;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class RevokeCommandTest extends ControlFixture {
    @Test
    void itSucceedsOnlyOnceGrantsFromBeforeASchedulersRestartHaveRunOut() throws Exception {
        long box = Enrolment.credentials(dir.join(), null, temp.resolve("box")).id();
        try (Resources running = new Resources()) {
            for (Server server : dir.spec().servers()) {
                if (server.role() != Role.CONTROL) {
                    running.add(cluster.follow(server))
                            .admin()
                            .metrics()
                            .gauge(
                                    "scheduler_forgotten_grants_seconds",
                                    "As if it had restarted.",
                                    () -> server.equals(scheduler()) ? 2 : 0);
                }
            }
            StringWriter err = new StringWriter();
            long startNs = System.nanoTime();

            int status = new CommandLine(new KeyCommands.Revoke())
                    .setErr(new PrintWriter(err))
                    .execute(
                            "--box", Long.toString(box), "--cluster", dir.path().toString());

            assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isGreaterThanOrEqualTo(Duration.ofSeconds(2));
            assertThat(status).isZero();
            assertThat(err.toString()).contains("waiting 2 s", scheduler().name());
        }
    }
}
