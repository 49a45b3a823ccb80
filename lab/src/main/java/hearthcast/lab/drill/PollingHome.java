package hearthcast.lab.drill;

import hearthcast.client.cluster.JoinFile;
import hearthcast.client.directory.HomeDirectory;
import hearthcast.lab.world.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows a changing catalogue with a real home's directory, so that the cap must cover that too. A fleet's homes are handed it. */
record PollingHome(JoinFile join, int region, Path data) {
    static final int IN_EACH_REGION = 8;

    private static final Logger LOG = LoggerFactory.getLogger(PollingHome.class);
    private static final long LOOK_EVERY_US = 1_000_000;

    void follow(World world, Board board) throws IOException, InterruptedException {
        try (HomeDirectory directory = HomeDirectory.start(join, region, Files.createDirectories(data))) {
            while (board.nowUs() < world.scenario().durationUs()) {
                try {
                    var _ = directory.wholeCatalog();
                } catch (TimeoutException e) {
                    LOG.debug("{} lacks part of the catalogue", data.getFileName(), e);
                }
                board.sleepUntil(board.nowUs() + LOOK_EVERY_US);
            }
        }
    }
}
