package hearthcast.lab.bench.placement;

import hearthcast.core.reach.Punching;
import hearthcast.protocol.Address;
import hearthcast.protocol.Scatter;
import hearthcast.protocol.message.CandidatesEncoder;
import hearthcast.protocol.message.EndpointEncoder;
import hearthcast.protocol.message.Router;
import hearthcast.protocol.wire.Fields;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How a home is connected. */
record HomeLine(Router router, boolean hasIpv6) {
    /** From the range for documentation. Shards only pass it on. */
    private static final long IPV6_PREFIX = 0x2001_0db8_0000_0000L;

    private static final HomeLine PUBLIC = new HomeLine(Router.OPEN, false);

    /** One for each hundredth of real homes. Two in five of each kind have IPv6. */
    private static final List<HomeLine> HOMES = Stream.of(
                    Collections.nCopies(5, Router.OPEN),
                    Collections.nCopies(20, Router.RESTRICTED),
                    Collections.nCopies(55, Router.PORT_RESTRICTED),
                    Collections.nCopies(20, Router.SYMMETRIC))
            .flatMap(alike -> IntStream.range(0, alike.size()).mapToObj(at -> new HomeLine(alike.get(at), at % 5 < 2)))
            .toList();

    static HomeLine of(Mix mix, long home) {
        return mix == Mix.HOMES ? HOMES.get(Math.floorMod(Scatter.mix(~home), HOMES.size())) : PUBLIC;
    }

    boolean connectsTo(HomeLine other) {
        return Punching.works(router, other.router) || (hasIpv6 && other.hasIpv6);
    }

    List<Long> ownAddresses() {
        return hasIpv6 ? List.of(Address.of(IPV6_PREFIX, 1, 1)) : List.of();
    }

    void write(CandidatesEncoder into) {
        Fields.write(0, into.router(router).lan());
        writeIpv6(into.ipv6());
    }

    void writeIpv6(EndpointEncoder into) {
        into.high(ipv6High()).low(ipv6Low()).port(hasIpv6 ? 1 : 0);
    }

    /** As the other home is told of it. */
    HomeLine towards(HomeLine other) {
        return other.hasIpv6 ? this : new HomeLine(router, false);
    }

    long ipv6High() {
        return hasIpv6 ? IPV6_PREFIX : 0;
    }

    long ipv6Low() {
        return hasIpv6 ? 1 : 0;
    }
}
