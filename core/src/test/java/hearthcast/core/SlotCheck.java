package hearthcast.core;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Source;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Promise 3: neither the leases that holders may still use on a box, nor its uploads, are ever more than its slots. */
final class SlotCheck {
    private final Map<Long, Integer> advertised = new HashMap<>();
    private final Map<Long, Map<Long, Long>> expiresUsBySeal = new HashMap<>();
    private final Set<Long> ended = new HashSet<>();
    private final Map<Source, Set<Long>> moving = new HashMap<>();

    void onAdvertised(long box, int slots, long nowUs) {
        advertised.put(box, slots);
        check(box, nowUs);
    }

    void onLease(Ticket ticket, long expiresUs, long nowUs) {
        if (!ticket.isCentral()) {
            leases(ticket.box()).put(ticket.seal(), expiresUs);
            check(ticket.box(), nowUs);
        }
    }

    void onEnd(Ticket ticket) {
        ended.add(ticket.seal());
    }

    void onMoving(Source box, Ticket ticket) {
        Set<Long> uploads = moving.computeIfAbsent(box, _ -> new HashSet<>());
        assertThat(uploads.add(ticket.seal())).as("a ticket is honoured once").isTrue();
        assertThat(uploads.size())
                .as("uploads of box %d", ticket.box())
                .isLessThanOrEqualTo(advertised.get(ticket.box()));
    }

    void onStopped(Source box, Ticket ticket) {
        moving.getOrDefault(box, new HashSet<>()).remove(ticket.seal());
    }

    private void check(long box, long nowUs) {
        leases(box).entrySet().removeIf(lease -> lease.getValue() <= nowUs || ended.contains(lease.getKey()));
        assertThat(leases(box).size()).as("leases on box %d", box).isLessThanOrEqualTo(advertised.get(box));
    }

    private Map<Long, Long> leases(long box) {
        return expiresUsBySeal.computeIfAbsent(box, _ -> new HashMap<>());
    }
}
