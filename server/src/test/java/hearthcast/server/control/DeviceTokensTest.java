package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.cluster.JoinFile;
import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.enrolment.DeviceToken;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.common.process.Resources;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.DeviceId;
import hearthcast.server.accounts.AccountFiles;
import hearthcast.server.accounts.AccountNames;
import hearthcast.server.accounts.TokenIssuer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeviceTokensTest {
    private static final String LIST =
            "\uFEFFAccount,device\r\n\"Ó Sé, \"\"B\"\"\",tv-1\r\n+4420,tv-2\r\n+4420,tv-3\r\n";

    @TempDir
    Path temp;

    private TestCluster cluster;

    @BeforeEach
    void start() throws IOException {
        cluster = new TestCluster(temp.resolve("cluster"));
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aTokenHasOneIdentityAtATimeAndIsRevokedWithAnyOfThem() throws Exception {
        List<DeviceToken> tokens = issue(files(), LIST, false);
        long first = enrol(tokens.get(0), "first");
        assertThat(enrol(tokens.get(0), "first")).as("a restart").isEqualTo(first);
        long second = enrol(tokens.get(0), "second");

        eventually("the first has ended", () -> keys().keyring().isRevoked(first));
        assertThat(keys().keyring().isRevoked(second)).isFalse();
        assertThat(keys().receiptKeyring().isRevoked(first))
                .as("its last receipts are credited")
                .isFalse();
        assertThat(List.of(first, second)).map(new AccountNames(files())::of).containsOnly("Ó Sé, \"B\"");

        cluster.control()
                .setRevoked(List.of(first, DeviceId.of(0, 0, tokens.get(1).number(), 0)), true);
        eventually("the second is revoked too", () -> keys().receiptKeyring().isRevoked(second));
        for (DeviceToken token : tokens.subList(0, 2)) {
            assertThatThrownBy(() -> enrol(token, "third")).hasMessageContaining("token has been revoked");
        }

        cluster.control().reinstate(second);
        long third = enrol(tokens.get(0), "third");
        eventually("only the third works", () -> keys().hasEnded(second));
        assertThat(List.of(first, second, third))
                .map(keys().keyring()::isRevoked)
                .containsExactly(true, true, false);
    }

    @Test
    void onlyTheOperatorsTokensCountAndAPilotsBoxCanTakeOne() throws Exception {
        List<DeviceToken> tokens = issue(files(), LIST, false);
        assertThat(issue(files(), LIST + "other,tv-1\n", false))
                .hasSize(4)
                .doesNotHaveDuplicates()
                .containsAll(tokens);
        DeviceToken own = tokens.get(1);
        for (DeviceToken altered : List.of(
                new DeviceToken(own.number(), "other", own.signature()),
                new DeviceToken(own.number() + 1, own.account(), own.signature()))) {
            assertThatThrownBy(() -> enrol(altered, "altered")).hasMessageContaining("not accepted");
        }
        AccountFiles elsewhere = new AccountFiles(temp.resolve("elsewhere"));
        assertThatThrownBy(() -> issue(elsewhere, LIST, false)).hasMessageContaining("copy accounts/");

        JoinFile join = cluster.dir().join();
        Credentials pilot = Enrolment.credentials(join, null, temp.resolve("pilot"));
        long id = enrol(own, "pilot");
        assertThat(List.of(pilot.id(), id)).map(new AccountNames(files())::of).containsExactly("", "+4420");
        assertThat(Enrolment.former(join, temp.resolve("pilot"), _ -> true)).containsExactly(pilot);
        assertThatThrownBy(() -> new AccountNames(elsewhere).of(id)).hasMessageContaining("lacks the account");

        assertThat(issue(elsewhere, LIST, true)).allMatch(token -> token.number() >= 4);
    }

    @Test
    void aRestoreLosesNoAccountAndGivesNoNumberTwice() throws Exception {
        DeviceToken early = issue(files(), LIST, false).getFirst();
        long before = enrol(early, "early");
        ControlBackup.save(cluster.control(), temp.resolve("backup"));
        DeviceToken late = issue(files(), "device,account\ntv-9,late\n", false).getFirst();

        cluster.restoreControl(temp.resolve("backup"));
        cluster.control().resume(1_000_000L);

        assertThat(issue(files(), "device,account\ntv-10,later\n", false)
                        .getFirst()
                        .number())
                .isGreaterThan(late.number());
        assertThat(new AccountNames(files()).of(enrol(late, "late"))).isEqualTo("late");
        assertThat(enrol(early, "reset")).isNotEqualTo(before);
        eventually("the earlier id has ended", () -> keys().hasEnded(before));
    }

    @Test
    void aRestoreBringsBackNoKeyThatWasReplaced() throws Exception {
        DeviceToken stolen = issue(files(), LIST, false).getFirst();
        ControlBackup.save(cluster.control(), temp.resolve("backup"));
        Files.delete(files().folder().resolve("tokens.key"));
        DeviceToken fresh = issue(files(), LIST, true).getFirst();

        try (Resources servers = new Resources()) {
            cluster.followAll(servers);
            assertThat(cluster.control().awaitServers(cluster.control().setPeerUpload(false), Duration.ofSeconds(60)))
                    .isEmpty();
            cluster.restoreControl(temp.resolve("backup"));
            cluster.control().setPeerUpload(true);
        }

        assertThatThrownBy(() -> enrol(stolen, "thief")).hasMessageContaining("not accepted");
        assertThat(DeviceId.device(enrol(fresh, "owner"))).isEqualTo(fresh.number());
    }

    @Test
    void anAccountThatASpreadsheetHasRoundedGetsNoToken() {
        for (String account : List.of("1.23457E+11", "\"1,23457E+11\"", "1E+12")) {
            assertThatThrownBy(() -> issue(files(), "device,account\ntv," + account + "\n", false))
                    .hasMessageContainingAll("row 2", "as text");
        }
    }

    private AccountFiles files() {
        return AccountFiles.of(cluster.dir());
    }

    private AdmissionKeys keys() throws IOException {
        return cluster.control().listing().settings().keys();
    }

    private long enrol(DeviceToken token, String folder) throws IOException {
        return Enrolment.credentials(token.putInto(cluster.dir().join()), null, temp.resolve(folder))
                .id();
    }

    private List<DeviceToken> issue(AccountFiles files, String list, boolean replacesKey) throws IOException {
        StringBuilder out = new StringBuilder();
        new TokenIssuer(files, (key, least, count) -> cluster.control().numberDevices(key, replacesKey, least, count))
                .issue(Files.writeString(temp.resolve("list.csv"), list), out::append);
        return out.toString()
                .lines()
                .skip(1)
                .map(line -> Objects.requireNonNull(DeviceToken.parse(line.substring(line.lastIndexOf(',') + 1))))
                .toList();
    }
}
