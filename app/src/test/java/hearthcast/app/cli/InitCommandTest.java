package hearthcast.app.cli;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.control.TestCluster;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class InitCommandTest {
    @Test
    void aRepeatWithoutAFileThatFinishesAnInterruptedOnePasses(@TempDir Path folder) {
        UUID drafted = NewCluster.init(
                        folder.resolve(".init"), TestCluster.builder().build())
                .clusterId();

        assertThat(new CommandLine(new InitCommand()).execute("--cluster", folder.toString()))
                .isZero();
        assertThat(ClusterDir.open(folder).clusterId()).isEqualTo(drafted);
    }
}
