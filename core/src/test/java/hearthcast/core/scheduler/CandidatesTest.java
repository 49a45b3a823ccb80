package hearthcast.core.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.Address;
import hearthcast.protocol.message.CandidatesDecoder;
import hearthcast.protocol.message.CandidatesEncoder;
import hearthcast.protocol.message.Router;
import hearthcast.protocol.wire.Fields;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class CandidatesTest {
    private static final int PUBLIC = 0x0d000001;
    private static final int PRIVATE = 0xc0a80102;
    private static final int CARRIERS = 0x64400002;
    private static final int LOOPBACK = 0x7f000001;
    private static final long PREFIX = 0x2001_0db8_0007_0000L;

    @Test
    void neighboursWhoShareOnlyACarriersAddressAreTwoHouseholds() {
        assertThat(home(PUBLIC, PRIVATE, 1, 0).isOneHouseholdWith(home(PUBLIC, PRIVATE + 1, 1, 0)))
                .as("one router")
                .isTrue();
        assertThat(home(PUBLIC, PRIVATE, 1, 0).isOneHouseholdWith(home(PUBLIC, PRIVATE + 1, 2, 0)))
                .as("a router each")
                .isFalse();
        assertThat(home(PUBLIC, CARRIERS, 1, 0).isOneHouseholdWith(home(PUBLIC, CARRIERS + 1, 1, 0)))
                .as("the carrier's router")
                .isFalse();
        assertThat(home(PUBLIC, PRIVATE, 0, PREFIX).isOneHouseholdWith(home(PUBLIC, PRIVATE + 1, 0, PREFIX + 1)))
                .as("unknown routers, two prefixes")
                .isFalse();
    }

    @Test
    void aTrialOnLoopbackEarnsThoughItsMachineHasIpv6() {
        assertThat(home(LOOPBACK, LOOPBACK, 1, PREFIX).isOneHouseholdWith(home(LOOPBACK, LOOPBACK, 1, PREFIX)))
                .isFalse();
    }

    @Test
    void aRouterThatEitherCannotNameMakesNoHousehold() {
        for (int otherTag : new int[] {0, 1}) {
            assertThat(home(PUBLIC, PRIVATE, 0, 0).isOneHouseholdWith(home(PUBLIC, PRIVATE + 1, otherTag, 0)))
                    .isFalse();
            assertThat(home(PUBLIC, PRIVATE, otherTag, 0).isOneHouseholdWith(home(PUBLIC, PRIVATE + 1, 0, 0)))
                    .isFalse();
        }
    }

    @Test
    void aTrialOnTheIpv6LoopbackEarnsThoughItsMachineHasARouter() {
        long loopback = Address.of(0, 1, 4_000);
        assertThat(seenAt(loopback, PRIVATE, 1, 0).isOneHouseholdWith(seenAt(loopback + 1, PRIVATE, 1, 0)))
                .isFalse();
    }

    private static Candidates home(int seen, int lan, int routerTag, long prefix) {
        return seenAt(Address.of(seen, 4_000), lan, routerTag, prefix);
    }

    private static Candidates seenAt(long address, int lan, int routerTag, long prefix) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[CandidatesEncoder.ENCODED_LENGTH]);
        CandidatesEncoder says = new CandidatesEncoder().wrap(buffer, 0);
        Fields.write(
                Address.of(lan, 4_000),
                says.router(Router.PORT_RESTRICTED).routerTag(routerTag).lan());
        says.ipv6().high(prefix).low(prefix == 0 ? 0 : lan);
        Candidates home = new Candidates();
        home.read(new CandidatesDecoder().wrap(buffer, 0), address);
        return home;
    }
}
