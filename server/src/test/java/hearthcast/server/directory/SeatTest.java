package hearthcast.server.directory;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.CapSplit;
import hearthcast.common.process.FolderLock;
import hearthcast.common.process.Resources;
import hearthcast.core.cap.ShareLease;
import hearthcast.server.control.TestCluster;
import hearthcast.server.control.TestCluster.Follower;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeatTest {
    @TempDir
    Path temp;

    @Test
    void aSeatOutlastsANewDiskOrANewMachineButNotBothNorANewAddress() throws IOException {
        Path disk = folder("disk");
        String seat = seat("first", "192.0.2.1", disk);

        assertThat(seat("first", "192.0.2.1", folder("new disk"))).isEqualTo(seat);
        assertThat(seat("second", "192.0.2.1", disk)).isEqualTo(seat);
        assertThat(seat("second", "192.0.2.1", folder("its own"))).isNotEqualTo(seat);
        assertThat(seat("first", "192.0.2.2", disk)).isNotEqualTo(seat);
    }

    @Test
    void aSnapshotOnAnotherMachineLosesTheSeatOnceHomesAreSentThere() throws IOException {
        Path disk = folder("disk");
        List<String> before = List.of("192.0.2.1");
        List<String> after = List.of("192.0.2.2");
        Seat.Place second = new Seat.Place("second", "0.0.0.0", "its snapshot");
        String seat = Seat.of(new Seat.Place("first", "0.0.0.0", "a volume"), before, disk)
                .apply(before);

        Function<List<String>, String> startedEarly = Seat.of(second, before, disk);
        assertThat(startedEarly.apply(before)).isEqualTo(seat);
        assertThat(startedEarly.apply(after)).isNotEqualTo(seat);
        assertThat(Seat.of(second, after, disk).apply(after)).isEqualTo(startedEarly.apply(after));

        assertThat(Seat.of(new Seat.Place("a new container", "0.0.0.0", "a volume"), after, disk)
                        .apply(after))
                .isEqualTo(seat);
    }

    @Test
    void aReplacementGetsTheShareOnlyOnTheOperatorsWordAndTheOldHostThenHasNone() throws Exception {
        try (Resources running = new Resources()) {
            TestCluster cluster = running.add(new TestCluster(temp.resolve("cluster")));
            Server origin = cluster.dir().spec().origins().getFirst();
            for (Server witness : cluster.dir().spec().witnesses()) {
                running.add(cluster.follow(witness));
            }
            try (Follower old = cluster.follow(origin)) {
                OriginShare share = old.sync().leaseShare(_ -> "old");
                eventually(
                        "it has claimed",
                        () -> !old.sync().listing().settings().cap().seats().isEmpty());
                assertThat(share.bytesPerS()).isPositive();
            }

            try (Follower replacement = cluster.follow(origin)) {
                OriginShare share = replacement.sync().leaseShare(_ -> "new");
                assertThat(share.bytesPerS()).isZero();
                assertThat(replacement.admin().status().problems()).anyMatch(problem -> problem.contains("--stopped"));
                assertThat(cluster.control().unseatedOrigins()).isEqualTo(Map.of(origin, "new"));

                cluster.control().handShareOver(origin, "new");
                eventually("it has the share", () -> share.bytesPerS() > 0);
            }

            AdminClient client = running.add(AdminClient.server(cluster.dir()));
            cluster.control().awaitRollout(cluster.control().listing().version(), Duration.ofSeconds(60));
            cluster.stopControl();
            String renewal =
                    LeaseCalls.ROUTE + "?terms=0&binding=0&footing=DEAF&origin=" + origin.hostAndPort() + "&seat=";
            Server grantor = cluster.dir().spec().witnesses().getFirst();
            assertThat(client.get(grantor, renewal + "old", ShareLease.Leave.class)
                            .bytesPerS())
                    .isZero();
            assertThat(client.get(grantor, renewal + "new", ShareLease.Leave.class)
                            .bytesPerS())
                    .isPositive();
            for (String seat : List.of("old", "new")) {
                try (Follower again = cluster.follow(origin)) {
                    assertThat(again.sync().leaseShare(_ -> seat).bytesPerS() > 0)
                            .isEqualTo(seat.equals("new"));
                }
            }
        }
    }

    @Test
    void aClaimTakesAnothersShareOnlyOnceItsLeaseHasBeenWaitedOut() {
        CapSplit split = CapSplit.NONE.change(900, 3, 1).claim(0, "old", 2);
        CapSplit cut = split.review(List.of(0), List.of(), Map.of(), 3);
        assertThat(List.of(split, cut)).allMatch(held -> held.claim(0, "new", 4).equals(held));

        CapSplit taken = cut.review(List.of(), List.of(), Map.of(0, 3L), 4).claim(0, "new", 5);

        assertThat(taken.admits(0, "old")).isFalse();
        assertThat(taken.heldBytesPerS()).isEqualTo(900);
        assertThat(taken.confirm(1, 5).confirm(2, 5).shares()).allMatch(share -> share.granted() == 300);
    }

    private static String seat(String machine, String address, Path folder) {
        return Seat.of(new Seat.Place(machine, address, machine + folder), List.of(address), folder)
                .apply(List.of(address));
    }

    private Path folder(String name) throws IOException {
        Path folder = Files.createDirectory(temp.resolve(name));
        FolderLock.take(folder).close();
        return folder;
    }
}
