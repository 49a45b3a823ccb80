package hearthcast.lab.world;

import static hearthcast.lab.scenario.Scenarios.edited;
import static hearthcast.lab.scenario.Scenarios.parse;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.Address;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttachmentTest {
    private static final long SECOND_US = 1_000_000;
    private static final long SERVER = Attachment.ofServer(900).address();
    private static final long STRANGER = Attachment.ofServer(901).address();

    @ParameterizedTest
    @CsvSource({
        "cone, true, true, true",
        "restricted, true, false, true",
        "port_restricted, false, false, true",
        "symmetric, false, false, false"
    })
    void eachKindOfRouterLetsInWhomItShould(String kind, boolean otherPort, boolean otherHost, boolean onePort) {
        Attachment home = behind(kind, 0);
        assertThat(home.letsIn(SERVER, home.address(), 0)).isFalse();

        long seen = home.send(SERVER, 0);

        assertThat(home.letsIn(SERVER, seen, 1)).isTrue();
        assertThat(home.letsIn(SERVER, seen + 1, 1)).isFalse();
        assertThat(home.letsIn(Attachment.aside(SERVER), seen, 1)).isEqualTo(otherPort);
        assertThat(home.letsIn(STRANGER, seen, 1)).isEqualTo(otherHost);
        assertThat(home.send(STRANGER, 2) == seen).isEqualTo(onePort);
        assertThat(home.ownAddresses())
                .singleElement()
                .matches(own -> Address.format(own).startsWith("192.168."));
    }

    @ParameterizedTest
    @CsvSource({"cone", "restricted", "port_restricted", "symmetric"})
    void onlySendingKeepsAMappingAndARebindEndsIt(String kind) {
        Attachment home = behind(kind, 0);
        long first = home.send(SERVER, 0);
        assertThat(home.send(SERVER, 29 * SECOND_US)).isEqualTo(first);
        assertThat(home.letsIn(SERVER, first, 58 * SECOND_US)).isTrue();
        assertThat(home.letsIn(SERVER, first, 59 * SECOND_US)).isFalse();

        long second = home.send(SERVER, 60 * SECOND_US);
        home.rebind();

        assertThat(home.letsIn(SERVER, second, 60 * SECOND_US)).isFalse();
        assertThat(List.of(first, second, home.send(SERVER, 60 * SECOND_US))).doesNotHaveDuplicates();
    }

    @Test
    void twoSymmetricHomesMeetOnlyOverIpv6AndOnlyOnceBothHaveSent() {
        Attachment one = behind("symmetric", 0, "ipv6_share = 1");
        Attachment other = behind("symmetric", 1, "ipv6_share = 1");
        long oneSeen = one.send(SERVER, 0);
        long otherSeen = other.send(SERVER, 0);
        other.send(oneSeen, 0);
        assertThat(other.letsIn(one.send(otherSeen, 0), otherSeen, 0)).isFalse();

        long one6 = one.ownAddresses().getLast();
        long other6 = other.ownAddresses().getLast();
        assertThat(other.letsIn(one.send(other6, 0), other6, 0)).isFalse();
        assertThat(one.letsIn(other.send(one6, 0), one6, 0)).isTrue();
        assertThat(behind("cone", 2).send(one6, 0)).isZero();
        assertThat(Attachment.unpack(Attachment.pack(one6))).isEqualTo(one6);
    }

    private static Attachment behind(String kind, int home, String... keys) {
        String toml = edited("[network]", "[network]\nnat." + kind + " = 1\n" + String.join("\n", keys));
        return new World(parse(toml), 1, 1).attach(home, home);
    }
}
