package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.directory.HomeDirectory;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Mac;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Epochs of the homes' keys. */
class ControlEpochsTest extends ControlFixture {
    @Test
    void aRotationNeverUsesTheKeyOfOneThatWasCutShort() throws Exception {
        control.prepareEpoch();
        Key spread = control.listing().settings().keys().masters().get(1);

        control.prepareEpoch();
        control.useEpoch(1, 0);

        assertThat(control.listing().settings().keys().masters())
                .containsOnlyKeys(0, 1)
                .doesNotContainValue(spread);
    }

    @Test
    void aRetirementThatWouldDropAYoungKeyIsRefused() throws Exception {
        for (int epoch = 1; epoch <= Retirement.MAX_KEPT + 1; epoch++) {
            control.retireEpochs(false);
            control.prepareEpoch();
            control.useEpoch(epoch, 0);
        }

        assertThatThrownBy(() -> control.retireEpochs(false)).hasMessageContaining("retire after");
        assertThat(control.listing().settings().keys().retired().getFirst().epoch())
                .isZero();
        control.retireEpochs(true);
    }

    @Test
    void homesChangeEpochAndStrangersAreRefusedAndCounted() throws Exception {
        JoinFile join = dir.join();
        Credentials good = Enrolment.credentials(join, "north", temp.resolve("good"));
        Credentials bad = Enrolment.credentials(join, "north", temp.resolve("bad"));
        Enrolment.credentials(join, "north", temp.resolve("asleep"));
        control.revoke(bad.id());
        control.prepareEpoch();
        awaitReplicas(control.useEpoch(1, 0));

        Credentials renewed = Enrolment.rekey(join, temp.resolve("good"));
        assertThat(renewed).isEqualTo(control.listing().keyring().credentials(good.id()));
        assertThat(renewed.key()).isNotEqualTo(good.key());
        assertThat(new Mac().useHomeKey(control.listing().keyring(), 0, good.id()))
                .isTrue();
        assertThatThrownBy(() -> Enrolment.rekey(join, temp.resolve("bad"))).hasMessageContaining("revoked");

        control.setEnrolmentToken("replaced");
        awaitReplicas(control.retireEpochs(false));
        assertThat(new Mac().useHomeKey(control.listing().keyring(), 0, good.id()))
                .isFalse();
        Files.delete(temp.resolve("asleep/identity.pass")); // As for the thief of a master key.
        assertThatThrownBy(() -> Enrolment.rekey(join, temp.resolve("asleep"))).hasMessageContaining("retired");
        assertThatThrownBy(() -> Enrolment.credentials(join, null, temp.resolve("late")))
                .hasMessageContaining("token");
        assertThat(temp.resolve("late")).doesNotExist();

        try (AdminClient box = AdminClient.of(join.tls(), join.enrolmentToken());
                AdminClient operator = AdminClient.operator(dir)) {
            Credentials guess = new Credentials(good.id(), 1, new Key(1, 2));
            assertThatThrownBy(() -> box.post(join.controls().getFirst().resolve(Enrolment.REKEY), guess, String.class))
                    .hasMessageContaining("key is wrong");
            assertThatThrownBy(() -> box.post(
                            dir.spec().controls().getFirst(),
                            ControlServer.COMMAND,
                            new Command.SetCap(0),
                            String.class))
                    .isInstanceOf(BadInput.class)
                    .hasMessageContaining("does not accept");
            assertThat(
                            ServerSurvey.of(operator, dir.spec().controls(), Duration.ofSeconds(30))
                                    .answers()
                                    .values()
                                    .stream()
                                    .mapToDouble(status -> status.sum("control_homes_refused"))
                                    .sum())
                    .isEqualTo(4);
        }
    }

    @Test
    void onlyARoutineRetirementLetsAHomeThatWasOffComeBackAndOnlyWithItsOwnPass() throws Exception {
        Path ofOldRelease =
                enrolledBefore(new Command.RetireKeepingReceipts(), "a").getFirst();
        List<Path> off = enrolledBefore(new Command.RetireRoutinely(), "honest", "revoked", "borrower", "late");
        long honest = Enrolment.credentials(dir.join(), null, off.get(0)).id();
        awaitReplicas(control.revoke(
                Enrolment.credentials(dir.join(), null, off.get(1)).id()));
        Files.write(
                off.get(2).resolve("identity.pass"),
                Files.readAllBytes(off.get(0).resolve("identity.pass")));

        assertThat(Enrolment.rekey(dir.join(), off.get(0)))
                .isEqualTo(control.listing().keyring().credentials(honest));
        assertThatThrownBy(() -> Enrolment.rekey(dir.join(), off.get(1))).hasMessageContaining("revoked");
        assertThatThrownBy(() -> Enrolment.rekey(dir.join(), off.get(2))).hasMessageContaining("retired");
        assertThatThrownBy(() -> Enrolment.rekey(dir.join(), ofOldRelease)).hasMessageContaining("retired");

        awaitReplicas(control.retireEpochs(true));
        assertThatThrownBy(() -> Enrolment.rekey(dir.join(), off.get(3))).hasMessageContaining("retired");
    }

    @Test
    void aHomeThatIsRevokedThroughARetirementComesBackWithItsId() throws Exception {
        Path home = temp.resolve("home");
        long id = Enrolment.credentials(dir.join(), null, home).id();
        control.revoke(id);
        var _ = enrolledBefore(new Command.RetireRoutinely());
        awaitReplicas(control.change(new Command.Revoke(id, false)));

        assertThat(Enrolment.rekey(dir.join(), home))
                .isEqualTo(control.listing().keyring().credentials(id));
    }

    @Test
    void aHomeKnowsWhichEpochsAreStillAccepted() throws Exception {
        for (int epoch = 1; epoch <= 3; epoch++) {
            control.prepareEpoch();
            control.useEpoch(epoch, 21_600);
            if (epoch == 1) {
                control.retireEpochs(false);
            }
        }
        awaitReplicas(control.prepareEpoch());

        try (HomeDirectory home = HomeDirectory.start(dir.join(), 0, temp.resolve("home"))) {
            assertThat(IntStream.rangeClosed(0, 3).filter(home::acceptsEpoch)).containsExactly(1, 2, 3);
        }
    }

    private List<Path> enrolledBefore(Command retirement, String... names) throws Exception {
        List<Path> folders = Stream.of(names).map(temp::resolve).toList();
        for (Path folder : folders) {
            Enrolment.credentials(dir.join(), null, folder);
        }
        control.prepareEpoch();
        control.useEpoch(control.listing().settings().keys().nextEpoch(), 0);
        awaitReplicas(control.change(retirement));
        return folders;
    }
}
