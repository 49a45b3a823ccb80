package hearthcast.app.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.common.process.Child;
import hearthcast.common.process.ChildMain;
import hearthcast.common.process.Children;
import hearthcast.core.catalog.Region;
import hearthcast.server.bootstrap.ClusterBuilder;
import hearthcast.server.bootstrap.NewCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ChildTest {
    @TempDir
    Path folder;

    /** A program that would run for ever. */
    public static final class Endless {
        private Endless() {}

        public static void main(String[] args) throws InterruptedException {
            new CountDownLatch(1).await();
        }
    }

    @Test
    void aChildHaltsWhenThePipeFromItsParentCloses() throws IOException, InterruptedException {
        Process child = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        ChildMain.class.getName(),
                        Endless.class.getName())
                .start();
        assertThat(child.waitFor(Duration.ofMillis(500))).isFalse();

        child.getOutputStream().close();
        assertThat(child.waitFor()).isEqualTo(3);
    }

    @Test
    void aKilledChildComesBackAsANewProcessAndEvenAPausedOneIsStopped() {
        ClusterSpec spec = new ClusterBuilder(ClusterBuilder.freePorts())
                .region("north", 1, 1, Region.UNLIMITED)
                .build();
        NewCluster.init(folder, spec);
        Child child;
        try (Children children = new Children()) {
            List<String> args = List.of("control", "--cluster=" + folder, "--index=0");
            child = children.start("control-0", args, List.of(), folder.resolve("logs/control.log"));
            long firstPid = child.pid();
            child.kill();
            assertThat(children.firstDead()).isEmpty();

            child.restart();
            child.pause();
            assertThat(child.isAlive()).isTrue();
            assertThat(child.pid()).isNotEqualTo(firstPid);
        }
        assertThat(child.isAlive()).isFalse();
    }

    @Test
    void aChildThatEndsByItselfIsFoundWithItsLastWords() throws InterruptedException {
        try (Children children = new Children()) {
            children.start("lost", List.of("no-such-command"), List.of(), folder.resolve("lost.log"));
            while (children.firstDead().isEmpty()) {
                Thread.sleep(20);
            }
            assertThat(children.firstDead().orElseThrow().logTail()).contains("no-such-command");
        }
    }
}
