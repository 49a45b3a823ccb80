package hearthcast.app.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.enrolment.DeviceToken;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.common.process.Resources;
import hearthcast.protocol.auth.HomeId;
import hearthcast.server.accounts.AccountFiles;
import hearthcast.server.control.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SubscriberCommandsTest {
    private static final String DEVICES = "device,account\nstb-1,\"Ash, B\"\nstb-2,Birch\n";

    @TempDir
    Path temp;

    private TestCluster cluster;
    private int folders;

    @Test
    void aTokenGivesItsDeviceOneIdForGood() throws Exception {
        try (Resources running = Resources.opening(opened -> opened)) {
            cluster = running.add(new TestCluster(temp.resolve("cluster")));
            Program early = tokens(DEVICES);
            assertThat(early.status()).isEqualTo(1);
            assertThat(early.out()).isEmpty();
            assertThat(early.err()).contains("until every server has answered as upgraded");
            assertThat(run("set", "--shared-token", "off").err()).contains("no home could enrol");

            cluster.followAll(running);
            String printed = tokens(DEVICES).output();
            DeviceToken ash = tokenIn(printed, 1);
            DeviceToken birch = tokenIn(printed, 2);
            assertThat(tokens(DEVICES).output()).isEqualTo(printed);
            assertThat(List.of(enrol(ash), enrol(ash))).containsOnly(ash.home());
            assertThat(AccountFiles.of(cluster.dir()).byBox().apply(ash.home())).isEqualTo("Ash, B");
            assertRefused(new DeviceToken(birch.home(), ash.account(), ash.signature()), "not accepted");
            assertRefused(new DeviceToken(ash.home(), birch.account(), ash.signature()), "not accepted");

            cluster.control().setRevoked(List.of(birch.home()), true);
            run("set", "--shared-token", "off").output();
            assertRefused(birch, "revoked");
            assertThatThrownBy(() -> Enrolment.credentials(join(), null, folder()))
                    .hasMessageContaining("--token FILE");

            assertThat(run("suspend", "--box", "" + HomeId.of(0, 0, 7)).err()).contains("no box has enrolled");
            assertThat(run("suspend", "--box", "" + HomeId.of(0, 9, 7)).err()).contains("not the id of a box");
            run("suspend", "--box", "" + ash.home()).output();
            assertThat(run("explain", "--box", "" + ash.home()).output()).contains("account Ash, B", "is suspended");
            run("suspend", "--undo", "--box", "" + ash.home()).output();
            assertThat(cluster.control().listing().suspended()).isEmpty();
            assertThat(run("suspend", "--undo", "--box", "" + ash.home()).output())
                    .contains("was not suspended")
                    .doesNotContain("free");
            assertThat(run("revoke", "--undo", "--box", "" + ash.home()).output())
                    .contains("was not revoked");
            assertThat(tokens("device,account\nstb-2,Brich\n").err())
                    .contains("box " + birch.home() + " of account Birch");
            assertThat(tokens(DEVICES, "--replace-key").err()).contains("no token would be voided");

            badListsGetNoTokens();
            aFolderWithoutItsListsReusesNoIdAndVoidsNothingUnasked(ash);
        }
    }

    private void badListsGetNoTokens() throws IOException {
        for (String rows : List.of("a,1.23457E+11,\n", "a,=1+1,\n", "a,b,\na,b,\n", "a,,\n", "a,b,nowhere\n", "")) {
            Program refused = tokens("device,account,region\n" + rows);
            assertThat(refused.status()).as(rows).isEqualTo(2);
            assertThat(refused.out()).isEmpty();
        }
    }

    private void aFolderWithoutItsListsReusesNoIdAndVoidsNothingUnasked(DeviceToken earlier) throws IOException {
        Files.move(AccountFiles.of(cluster.dir()).folder(), temp.resolve("lost"));
        assertThatThrownBy(AccountFiles.of(cluster.dir())::byBox).hasMessageContaining("lists no device");
        assertThat(tokens(DEVICES).err()).contains("--replace-key");
        assertThat(AccountFiles.of(cluster.dir()).folder().resolve("tokens.key"))
                .doesNotExist();
        assertThat(enrol(earlier)).isEqualTo(earlier.home());

        DeviceToken later = tokenIn(tokens(DEVICES, "--replace-key").output(), 1);
        assertThat(HomeId.serial(enrol(later))).isGreaterThan(HomeId.serial(earlier.home()) + 1);
        assertRefused(earlier, "not accepted");
    }

    private void assertRefused(DeviceToken token, String why) {
        assertThatThrownBy(() -> enrol(token)).isInstanceOf(BadInput.class).hasMessageContaining(why);
    }

    /** In an empty folder, as after a reset. */
    private long enrol(DeviceToken token) throws IOException {
        Path folder = folder();
        Enrolment.useToken(token, join(), folder);
        return Enrolment.credentials(join(), null, folder).id();
    }

    private Path folder() throws IOException {
        return Files.createDirectory(temp.resolve("box-" + folders++));
    }

    private JoinFile join() {
        return JoinFile.read(cluster.dir().joinFile());
    }

    private DeviceToken tokenIn(String printed, int row) throws IOException {
        String line = printed.lines().toList().get(row);
        return DeviceToken.read(
                Files.writeString(temp.resolve("token"), line.substring(line.lastIndexOf(',') + 1) + "\n"));
    }

    private Program tokens(String list, String... more) throws IOException {
        Path file = Files.writeString(temp.resolve("devices.csv"), list);
        return run(Stream.concat(Stream.of("tokens", file.toString()), Stream.of(more))
                .toArray(String[]::new));
    }

    private Program run(String... args) {
        return Program.hearthcast(Stream.concat(
                        Stream.of(args),
                        Stream.of("--cluster", cluster.dir().path().toString()))
                .toArray(String[]::new));
    }
}
