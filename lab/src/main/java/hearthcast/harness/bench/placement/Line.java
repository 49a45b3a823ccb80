package hearthcast.harness.bench.placement;

import hearthcast.core.Address;
import hearthcast.core.Scatter;
import hearthcast.core.reach.Punching;
import hearthcast.core.wire.Fields;
import hearthcast.wire.CandidatesEncoder;
import hearthcast.wire.Router;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How a home is connected. */
record Line(Router router, boolean hasIpv6) {
    /** From the range for documentation. Shards only pass it on. */
    private static final long IPV6_PREFIX = 0x2001_0db8_0000_0000L;

    private static final Line PUBLIC = new Line(Router.OPEN, false);

    /** One for each hundredth of real homes. Two in five of each kind have IPv6. */
    private static final List<Line> HOMES = Stream.of(
                    Collections.nCopies(5, Router.OPEN),
                    Collections.nCopies(20, Router.RESTRICTED),
                    Collections.nCopies(55, Router.PORT_RESTRICTED),
                    Collections.nCopies(20, Router.SYMMETRIC))
            .flatMap(alike -> IntStream.range(0, alike.size()).mapToObj(at -> new Line(alike.get(at), at % 5 < 2)))
            .toList();

    static Line of(Mix mix, long home) {
        return mix == Mix.HOMES ? HOMES.get(Math.floorMod(Scatter.mix(~home), HOMES.size())) : PUBLIC;
    }

    boolean connectsTo(Line other) {
        return Punching.works(router, other.router) || (hasIpv6 && other.hasIpv6);
    }

    List<Long> ownAddresses() {
        return hasIpv6 ? List.of(Address.of(IPV6_PREFIX, 1, 1)) : List.of();
    }

    void write(CandidatesEncoder into) {
        Fields.write(0, into.router(router).lan());
        into.ipv6().high(hasIpv6 ? IPV6_PREFIX : 0).low(hasIpv6 ? 1 : 0).port(hasIpv6 ? 1 : 0);
    }
}
