package hearthcast.raft;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.common.process.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.client.RaftClient;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Shows why this package exists: Ratis, with its defaults, loses acknowledged commands to a single lost disk. */
@Timeout(180)
class StockRatisTest {
    private static final int LAGGARD = 2;

    @TempDir
    Path root;

    private final List<RaftPeer> peers = new ArrayList<>();
    private final RaftServer[] servers = new RaftServer[3];
    private final AtomicInteger[] applied = new AtomicInteger[3];
    private RaftGroup group;

    @BeforeEach
    void nameMembers() throws IOException {
        for (int index = 0; index < 3; index++) {
            peers.add(RaftPeer.newBuilder()
                    .setId("s" + index)
                    .setAddress("127.0.0.1:" + FreePorts.take(1).getFirst())
                    .build());
        }
        group = RaftGroup.valueOf(RaftGroupId.randomId(), peers);
    }

    @AfterEach
    void stopAll() throws IOException {
        stop(0, 1, 2);
    }

    /** Ratis ignores an empty voter only if the candidate has committed something, so this laggard lags from birth. */
    @Test
    void wipedFollowerElectsTheLaggardAndEverythingIsLost() throws Exception {
        start(0, 1);
        int leader = awaitLeader();
        int follower = 1 - leader;
        commit(50);

        stop(follower, leader);
        Disks.wipe(dir(follower));
        start(LAGGARD, follower);

        assertThat(applied[awaitLeader()]).hasValue(0);
    }

    @Test
    void followerWithAnOldDiskElectsTheLaggardAndTheNewestCommandsAreLost() throws Exception {
        start(0, 1);
        int leader = awaitLeader();
        int follower = 1 - leader;
        commit(10);
        Await.until(() -> "the follower", () -> applied[follower].get() == 10);
        Disks.copy(dir(follower), root.resolve("copy"));
        Disks.copy(dir(follower), dir(LAGGARD));
        commit(40);

        stop(follower, leader);
        Disks.copy(root.resolve("copy"), dir(follower));
        start(LAGGARD, follower);

        assertThat(applied[awaitLeader()]).hasValue(10);
    }

    private Path dir(int index) {
        return root.resolve("data-" + index);
    }

    private void start(int... indexes) throws IOException {
        for (int index : indexes) {
            RaftProperties properties = new RaftProperties();
            RaftServerConfigKeys.setStorageDir(properties, List.of(dir(index).toFile()));
            GrpcConfigKeys.Server.setHost(properties, "127.0.0.1");
            GrpcConfigKeys.Server.setPort(
                    properties, Integer.parseInt(peers.get(index).getAddress().replaceAll(".*:", "")));
            AtomicInteger count = new AtomicInteger();
            applied[index] = count;
            servers[index] = RaftServer.newBuilder()
                    .setServerId(peers.get(index).getId())
                    .setGroup(group)
                    .setProperties(properties)
                    .setOption(RaftStorage.StartupOption.RECOVER)
                    .setStateMachine(new BaseStateMachine() {
                        @Override
                        public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
                            count.incrementAndGet();
                            return super.applyTransaction(transaction);
                        }
                    })
                    .build();
            servers[index].start();
        }
    }

    private void stop(int... indexes) throws IOException {
        for (int index : indexes) {
            if (servers[index] != null) {
                servers[index].close();
                servers[index] = null;
            }
        }
    }

    private void commit(int count) throws Exception {
        try (RaftClient client = RaftClient.newBuilder()
                .setProperties(new RaftProperties())
                .setRaftGroup(group)
                .setLeaderId(peers.get(awaitLeader()).getId())
                .build()) {
            for (int i = 0; i < count; i++) {
                assertThat(client.io().send(Message.valueOf("receipt")).isSuccess())
                        .isTrue();
            }
        }
    }

    /** A ready leader has applied all that it will ever have of earlier terms. */
    private int awaitLeader() throws Exception {
        AtomicInteger leader = new AtomicInteger(-1);
        Await.until(() -> "a leader", () -> {
            for (int index = 0; index < 3; index++) {
                if (servers[index] != null
                        && servers[index]
                                .getDivision(group.getGroupId())
                                .getInfo()
                                .isLeaderReady()) {
                    leader.set(index);
                }
            }
            return leader.get() >= 0;
        });
        return leader.get();
    }
}
