package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.cluster.KeyFolder;
import hearthcast.client.cluster.KeyKind;
import hearthcast.client.cluster.Rotation;
import hearthcast.client.cluster.Trust;
import hearthcast.client.cluster.TrustStore;
import hearthcast.client.directory.DirectoryFetcher;
import hearthcast.client.directory.DirectoryOffer;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.client.enrolment.Papers;
import hearthcast.protocol.auth.Credentials;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

/** Enrolment, and the trust that it needs. */
class ControlEnrolmentTest extends ControlFixture {
    @Test
    void aWrongRegionIsRefusedWithoutControlAndAJoinFileWithoutNamesStillWorks() throws Exception {
        Path old = temp.resolve("join.json");
        Files.writeString(
                old,
                Files.readString(dir.joinFile())
                        .replace("regionNames", "unknown")
                        .replace("checksum", "absent"));
        assertThat(Enrolment.credentials(JoinFile.read(old), "north", temp.resolve("box"))
                        .id())
                .isPositive();
        cluster.stopControl();
        assertThatThrownBy(() -> Enrolment.credentials(dir.join(), "south", temp.resolve("lost")))
                .hasMessage("there is no region 'south': the join file lists north");
    }

    @Test
    void everyReplicaEnrolsAndNoIdIsGivenTwice() throws Exception {
        awaitReplicas(control.listing().version());
        var application = new Enrolment.Application(dir.join().enrolmentToken(), "");
        List<Long> ids = new CopyOnWriteArrayList<>();
        try (AdminClient home = AdminClient.home(dir.trust());
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int nth = 0; nth < 30; nth++) {
                URI desk = dir.join().controls().get(nth % 3).resolve(Enrolment.ENROL);
                var _ = threads.submit(() -> {
                    eventually("that replica enrols", () -> {
                        try {
                            return ids.add(home.post(desk, application, Credentials.class)
                                    .id());
                        } catch (IOException electing) {
                            return false;
                        }
                    });
                    return true;
                });
            }
        }
        assertThat(ids).hasSize(30).doesNotHaveDuplicates();

        assertThatThrownBy(() -> control.setRevoked(List.of(ids.getFirst(), ids.getFirst() + 1_000_000), true))
                .hasMessageContaining("no box has enrolled");
        assertThat(control.listing().settings().keys().revoked()).isEmpty();
        control.setRevoked(ids, true);
        assertThat(control.listing().settings().keys().revoked()).containsExactlyElementsOf(ids);
    }

    @Test
    void aHomeLearnsOfANewCertificateFromControlAlone() throws Exception {
        JoinFile old = dir.join();
        byte[] added = dir.keys().make(dir.clusterId(), KeyKind.CERTIFICATE, 1, _ -> KeyFolder.randomSecret());
        dir.trust().learn(replacing(KeyKind.CERTIFICATE, added).rotations());
        dir.join().write(dir.joinFile());
        cluster.stopControl();
        cluster.startControl();
        awaitReplicas(control.listing().version());

        try (AdminClient home = AdminClient.home(new TrustStore(old))) {
            var application = new Enrolment.Application(old.enrolmentToken(), "");
            assertThat(home.post(old.controls().getFirst().resolve(Enrolment.ENROL), application, Credentials.class)
                            .id())
                    .isPositive();
        }
    }

    @Test
    void aManifestKeyIsNotRetiredByACommandThatMayHaveMissedTitles() throws Exception {
        Trust next = replacing(
                KeyKind.MANIFEST, dir.keys().make(dir.clusterId(), KeyKind.MANIFEST, 1, _ -> KeyFolder.randomSecret()));
        control.change(new Command.Rotate(next.rotations().subList(0, 2)));

        assertThatThrownBy(() -> control.change(new Command.Rotate(next.rotations())))
                .hasMessageContaining("upgrade");
        control.rotate(next);
        assertThat(control.listing().settings().rotations()).isEqualTo(next.rotations());
    }

    @Test
    void aHomeIsSentOnlyTheRotationsThatItLacksAndWaitsForThemUnderAnyCap() throws Exception {
        TrustStore away = new TrustStore(dir.join());
        JoinFile lately = dir.join();
        for (int number = 1; number <= 6; number++) {
            lately = dir.join();
            byte[] added = dir.keys().make(dir.clusterId(), KeyKind.CERTIFICATE, number, _ -> KeyFolder.randomSecret());
            dir.trust().learn(replacing(KeyKind.CERTIFICATE, added).rotations());
            dir.join().write(dir.joinFile());
        }
        cluster.stopControl();
        cluster.startControl();
        awaitReplicas(control.setCap(0));
        URI desk = dir.join().controls().getFirst();
        TrustStore recent = new TrustStore(lately);

        try (AdminClient home = AdminClient.home(away);
                AdminClient other = AdminClient.server(dir)) {
            var _ = answerOf(() -> home.get(desk.resolve(TrustStore.ROUTE + "?known=18"), 1_000, Rotation[].class));
            DirectoryOffer offer = answerOf(() -> new DirectoryFetcher(other, recent)
                    .poll(dir.spec().controls().getFirst().adminUri(), null, 0, 0));

            assertThat(offer.rotations()).hasSize(3);
            assertThat(List.of(away.now().rotations(), recent.now().rotations()))
                    .containsOnly(dir.trust().now().rotations());
        }
    }

    private Trust replacing(KeyKind kind, byte[] added) {
        Trust trust = dir.trust().now();
        for (Rotation.Step step : Rotation.Step.values()) {
            trust = trust.then(
                    kind,
                    step,
                    step == Rotation.Step.ADD ? added : new byte[0],
                    dir.directorySigningKey(),
                    dir.keys().signingKey(KeyKind.MANIFEST, trust.inUse(KeyKind.MANIFEST)));
        }
        return trust;
    }

    /** A follower learns of a commit only with the leader's next message. */
    @Test
    void everyReplicaGoesByTheLastCommandThatWasAnswered() throws Exception {
        awaitReplicas(control.listing().version());
        var application = new Enrolment.Application(dir.join().enrolmentToken(), "");
        try (AdminClient home = AdminClient.home(dir.trust())) {
            Papers papers = answerOf(() ->
                    home.post(dir.join().controls().getFirst().resolve(Enrolment.ENROL), application, Papers.class));
            for (int turn = 0; turn < 30; turn++) {
                URI desk = dir.join().controls().get(turn % 3).resolve(Enrolment.REKEY);
                control.revoke(papers.id());
                assertThatThrownBy(() -> answerOf(() -> home.post(desk, papers, Papers.class)))
                        .hasMessageContaining("revoked");
                control.reinstate(papers.id());
                assertThat(answerOf(() -> home.post(desk, papers, Papers.class)).id())
                        .isEqualTo(papers.id());
            }
        }
    }

    /** Asks again through an election. */
    private static <T> T answerOf(Callable<T> call) throws Exception {
        List<T> answer = new ArrayList<>();
        eventually("it answers", () -> {
            try {
                return answer.add(call.call());
            } catch (IOException electing) {
                return false;
            }
        });
        return answer.getFirst();
    }
}
