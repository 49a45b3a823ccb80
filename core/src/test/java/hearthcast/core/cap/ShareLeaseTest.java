package hearthcast.core.cap;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.origin.EgressLimiter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShareLeaseTest {
    private static final long SHARE = 1_000_000;
    private static final CapTable<String> THREE = new CapTable<>(
            Collections.nCopies(3, new CapTable.Holding(SHARE, 0, Tenure.FIXED)),
            LeaseTerms.among(0b111, 3 * SHARE),
            1,
            false,
            Map.of(0, "a", 1, "b", 2, "c"),
            List.of("control"),
            List.of("witness"));

    private final ShareLease<String> lease = new ShareLease<>(0, THREE, 0);
    private long bootClockUs;

    @Test
    void nothingIsSentAfterASuspendThoughNoTimerHasRunAndTheLimitersClockStoodStill() {
        EgressLimiter limiter = new EgressLimiter(SHARE, () -> lease.bytesPerS(bootClockUs), 0);
        lease.onLeave(lease.poll(0).getFirst(), "control", new ShareLease.Leave(SHARE, false));
        assertThat(limiter.take(1, 1_000_000)).isOne();

        bootClockUs = ShareLease.LEASE_US;
        assertThat(limiter.take(1, 1_000_000)).isZero();
    }

    @Test
    void aLoneOriginSendsAtOnceAndAsksNobody() {
        ShareLease<String> lone = new ShareLease<>(0, CapTable.ofOne("a", SHARE), 0);

        assertThat(lone.bytesPerS(0)).isEqualTo(SHARE);
        assertThat(lone.poll(0)).isEmpty();
    }
}
