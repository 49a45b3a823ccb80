package hearthcast.server.health;

import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.ServerLayout;
import hearthcast.client.health.Subject;
import hearthcast.client.health.Subject.Service;
import hearthcast.protocol.Times;
import hearthcast.server.health.Failing.Cause;
import hearthcast.server.health.Voices.Voice;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Decides which servers fail homes. It believes {@link Hearsay} that is widespread, or that comes from most networks and that the
 * server's {@link OwnCounts} bear out. A complaint counts only if the server was seen at work at the time, so one that was down is not
 * blamed once it is back.
 *
 * <p>An origin loses its share only by the second rule, and only while another is there to use it. One thread owns an instance.
 */
final class Judge {
    static final long ROUND_MS = 2_000;

    /** @param heldBack the origins that should have no share of the cap */
    record Judgement(List<Failing> findings, Set<Server> heldBack) {
        static final Judgement NONE = new Judgement(List.of(), Set.of());
    }

    private final OwnCounts counts = new OwnCounts();
    private final Holds holds = new Holds();

    /** What was said of each origin when it was held back. */
    private final Map<Server, Hearsay> heldFor = new HashMap<>();

    /** @param read gives the status of those of these servers that answer. It is asked of none while homes are content. */
    Judgement judge(
            ClusterSpec spec,
            ServerLayout layout,
            Collection<Voice> voices,
            Function<List<Server>, Map<Server, ServerStatus>> read,
            long nowMs) {
        Map<Subject, Post> posts = Post.all(spec, layout);
        Map<Post, Hearsay> said = byPost(Hearsay.of(voices, _ -> Times.LONG_AGO), posts);
        Set<Server> suspects = new HashSet<>(holds.held().isEmpty() ? List.of() : spec.origins());
        said.forEach((post, hearsay) -> {
            if (hearsay.isNotable()) {
                suspects.addAll(post.service() == Service.ORIGIN ? spec.origins() : post.servers());
            }
        });
        counts.add(read.apply(List.copyOf(suspects)), nowMs);

        Set<Server> blamed = new HashSet<>();
        said.forEach((post, hearsay) ->
                blamed.addAll(post.service() == Service.ORIGIN && hearsay.isMajority() ? post.servers() : List.of()));
        List<Server> able = spec.origins().stream()
                .filter(origin -> counts.lends(origin) && !blamed.contains(origin) && !holds.isHeld(origin))
                .toList();
        for (Server origin : holds.held()) {
            holds.review(origin, counts.startOf(origin), blamed.contains(origin), nowMs);
            if (able.isEmpty() || !spec.origins().contains(origin)) {
                holds.end(origin, nowMs);
            }
        }
        boolean isAnyServing = able.stream().anyMatch(origin -> counts.uploadsPerS(origin) > 0);

        List<Failing> findings = new ArrayList<>();
        Map<Post, Hearsay> admitted = byPost(
                Hearsay.of(voices, subject -> {
                    Post post = posts.get(subject);
                    return post == null ? Times.NEVER : counts.heedsFromMs(post);
                }),
                posts);
        for (Post post : posts.values()) {
            Hearsay hearsay = admitted.getOrDefault(post, Hearsay.NONE);
            Server first = post.servers().getFirst();
            boolean isOrigin = post.service() == Service.ORIGIN;
            boolean isBorneOut = hearsay.isMajority() && counts.bearOut(post, spec.origins());
            if (isOrigin && isBorneOut && isAnyServing && !holds.isHeld(first)) {
                holds.begin(first, counts.startOf(first), nowMs);
                heldFor.put(first, hearsay);
            }
            if (isOrigin && holds.isHeld(first)) {
                Hearsay then = heldFor.getOrDefault(first, hearsay);
                findings.addAll(post.findings(then.isOfSpeed() ? Cause.SLOW : Cause.HELD_BACK, then.share()));
            } else if (isBorneOut || hearsay.isWidespread()) {
                findings.addAll(post.findings(
                        isOrigin && hearsay.isOfSpeed() ? Cause.SLOW : counts.cause(post, isBorneOut),
                        hearsay.share()));
            }
        }
        return new Judgement(findings, holds.held());
    }

    /** Homes may name servers that are no longer listed, or never were. */
    private static Map<Post, Hearsay> byPost(Map<Subject, Hearsay> said, Map<Subject, Post> posts) {
        Map<Post, Hearsay> known = new HashMap<>();
        posts.forEach((subject, post) -> known.put(post, said.getOrDefault(subject, Hearsay.NONE)));
        return known;
    }
}
