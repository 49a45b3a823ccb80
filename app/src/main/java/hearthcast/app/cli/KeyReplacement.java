package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.KeyFolder;
import hearthcast.client.cluster.KeyKind;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Rotation;
import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.Trust;
import hearthcast.client.directory.Listing;
import hearthcast.common.process.Pause;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.daemon.admin.KeyWatch;
import hearthcast.origin.host.Resigning;
import hearthcast.server.control.ControlClient;
import hearthcast.server.control.HomeRollout;
import hearthcast.server.control.SealedPassKeys;
import hearthcast.server.directory.DirectorySupply;
import java.io.IOException;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Replaces one of the keys that homes know, a {@link Rotation} at a time. No step begins until every server is ready for
 * it, and a run that stopped short carries on from where it was. Secrets never cross the network, where the thief of a
 * server's key could fetch them: the operator copies them.
 */
final class KeyReplacement {
    private static final Duration TIMEOUT = Duration.ofSeconds(4);

    /** A publisher hears of a new key within this time. */
    private static final Duration BETWEEN_PASSES = Duration.ofSeconds(3);

    private static final long LONGEST_SEGMENTS_MS = 60_000;
    private static final int MOST_PASSES = 3;

    private final OperatorCommand command;
    private final ClusterDir cluster;
    private final ControlClient control;
    private final AdminClient client;
    private final KeyKind kind;
    private final boolean force;
    private final Set<Server> leftBehind = new LinkedHashSet<>();

    KeyReplacement(
            OperatorCommand command,
            ClusterDir cluster,
            ControlClient control,
            AdminClient client,
            KeyKind kind,
            boolean force) {
        this.command = command;
        this.cluster = cluster;
        this.control = control;
        this.client = client;
        this.kind = kind;
        this.force = force;
    }

    /** Earlier manifest keys stay accepted, since boxes hold what they signed. Other kinds are retired at once. */
    int replace(boolean stolen) throws IOException {
        ClusterSpec spec = control.listing().settings().spec();
        requireReady("is down, or runs a version that cannot rotate keys", lacking(spec.servers(), _ -> true));
        boolean onlyRetire =
                kind != KeyKind.MANIFEST && trust().accepted(kind).size() > 1 && newest().equals(trust().inUse(kind));
        boolean isUnfinished = !newest().equals(trust().inUse(kind));
        boolean isLost = isUnfinished && !cluster.keys().holds(kind, newest());
        if (isLost && !force) {
            throw new BadInput(
                    newFile()
                            + " is missing: finish the rotation in the folder in which it began, or if the file is lost, add --force to make another");
        }
        if (kind != KeyKind.MANIFEST && trust().accepted(kind).size() > 1 && !isLost) {
            command.warn("carrying on with " + newFile()
                    + " from an earlier run; if a server has been taken since, replace that key too");
        }
        if (!onlyRetire) {
            if (!isUnfinished || isLost) {
                take(
                        Rotation.Step.ADD,
                        cluster.keys()
                                .make(cluster.clusterId(), kind, newest().number() + 1, _ -> KeyFolder.randomSecret()));
            }
            awaitServers();
            String label = kind.name().toLowerCase(Locale.ROOT);
            requireReady(
                    "needs a copy of " + newFile() + " and " + cluster.joinFile(),
                    lacking(spec.servers(), status -> status.sum(KeyWatch.MISSING, label) == 0));
            if (kind == KeyKind.MANIFEST && !force) {
                awaitHomes(spec);
            }
            take(Rotation.Step.USE, new byte[0]);
        }
        if (kind == KeyKind.MANIFEST) {
            return finish("Give publishers " + newFile()
                    + ". Earlier keys are accepted until `rotate-keys --manifest-key --retire`.");
        }
        awaitServers();
        take(
                Rotation.Step.RETIRE,
                kind == KeyKind.DIRECTORY && !stolen
                        ? SealedPassKeys.seal(
                                cluster, control.listing().settings().keys())
                        : new byte[0]);
        return finish(newFile() + " is in use, and no earlier one is accepted. Back it up with " + cluster.joinFile()
                + ", and copy that to every server.");
    }

    /** Repeating it signs what has come back from a backup. */
    int retireManifestKeys() throws IOException {
        List<Server> origins = control.listing().settings().spec().origins();
        boolean acceptsEarlier = !trust().accepted(kind).getFirst().equals(trust().inUse(kind));
        if (!acceptsEarlier && trust().retired(kind).isEmpty()) {
            throw new BadInput("there is no earlier manifest key to retire; run `rotate-keys --manifest-key` first");
        }
        List<Server> down = lacking(origins, _ -> true);
        requireReady("must be running, to have its titles signed again", down);
        if (down.size() == origins.size()) {
            throw new IOException("no origin answers, and every title would be lost");
        }
        awaitServers();
        List<Server> running =
                origins.stream().filter(origin -> !down.contains(origin)).toList();
        Set<Integer> done = signAgain(running, Set.of());
        if (!force) {
            // A channel may have begun during that long pass, and its publisher would be cut off.
            done = signAgain(running, done);
        }
        if (!acceptsEarlier) {
            return finish("What retired keys had signed is now signed with " + newFile() + ".");
        }
        take(Rotation.Step.RETIRE, new byte[0]);
        // Until an origin has heard of this, it takes more from publishers that have only the earlier key.
        control.awaitRollout(control.newestChange(), OperatorCommand.SPREAD_LIMIT);
        signAgain(running, done);
        return finish("Only " + newFile() + " is accepted. Boxes replace the copies that earlier keys signed.");
    }

    private int finish(String change) throws IOException {
        if (!leftBehind.isEmpty()) {
            command.warn("copy " + cluster.joinFile() + " and their keys to those left behind: "
                    + OperatorCommand.names(List.copyOf(leftBehind)));
        }
        return command.spread(control, control.newestChange(), change);
    }

    /**
     * Goes over the titles until a pass finds nothing, since publishers may still be changing over. A live one shows its key
     * only with its next segment, so that is waited for.
     *
     * @param done titles on demand that an earlier call has returned
     * @return those that need no further look
     */
    private Set<Integer> signAgain(List<Server> origins, Set<Integer> done) throws IOException {
        Resigning resigning = new Resigning(cluster, client);
        ProgressLines progress = new ProgressLines(command.command.commandLine().getErr(), Duration.ofSeconds(2));
        for (int pass = 1; ; pass++) {
            Listing listing = control.listing();
            SortedMap<Integer, String> editions = editions(listing);
            editions.keySet().removeAll(done);
            Set<String> signed = new TreeSet<>();
            for (Map.Entry<Integer, String> edition : editions.entrySet()) {
                progress.accept(
                        "Pass " + pass + ": " + signed.size() + " of " + editions.size() + " titles signed again");
                for (Server origin : origins) {
                    if (resigning.title(origin, edition.getKey()) > 0) {
                        signed.add(edition.getValue());
                    }
                }
            }
            if (signed.isEmpty() || (pass == MOST_PASSES && force)) {
                return listing.catalog().titles().stream()
                        .filter(title -> !title.live())
                        .map(Title::id)
                        .collect(Collectors.toSet());
            }
            if (pass == MOST_PASSES) {
                throw new IOException("an earlier key is still signing " + String.join(", ", signed)
                        + "; give its publisher " + newFile() + " and run this again, or add --force");
            }
            resigning.countEachOnce();
            int segmentMs = listing.titles().stream()
                    .filter(title -> title.live() && signed.contains(title.name()))
                    .flatMap(title -> title.tracks().stream())
                    .mapToInt(Track::segmentMs)
                    .max()
                    .orElse(0);
            Pause.of(
                    pass == 1 && segmentMs == 0
                            ? Duration.ZERO
                            : BETWEEN_PASSES.plusMillis(Math.min(2L * segmentMs, LONGEST_SEGMENTS_MS)));
        }
    }

    /** Whatever can be played, is being uploaded, or could be listed again by a restore of control, by id. */
    private static SortedMap<Integer, String> editions(Listing listing) {
        SortedMap<Integer, String> editions = new TreeMap<>();
        listing.catalog().titles().forEach(title -> editions.put(title.id(), title.name()));
        listing.pages().forEach(page -> page.drafts().forEach((id, draft) -> editions.put(id, draft.name())));
        listing.pages().forEach(page -> editions.putAll(page.withdrawn()));
        return editions;
    }

    private void take(Rotation.Step step, byte[] publicKey) throws IOException {
        Trust next = trust().then(kind, step, publicKey, secretInUse(KeyKind.DIRECTORY), secretInUse(KeyKind.MANIFEST));
        control.rotate(next);
        cluster.trust().learn(next.rotations());
        cluster.joinNow().write(cluster.joinFile());
        cluster.keys().tidy(next);
    }

    private void awaitServers() throws IOException {
        long version = control.listing().version();
        requireReady(
                "has not heard of the new key",
                control.awaitRollout(version, OperatorCommand.SPREAD_LIMIT).missing());
    }

    /** A home takes what an unknown key has signed for forged, and a whole audience would then ask for the key at once. */
    private void awaitHomes(ClusterSpec spec) throws IOException {
        List<Server> schedulers = spec.servers().stream()
                .filter(server -> server.role() == Role.SCHEDULER)
                .toList();
        long roundMs = ServerSurvey.of(client, schedulers, TIMEOUT).answers().values().stream()
                .mapToLong(status -> (long) (1e3 * status.sum(DirectorySupply.POLL_ROUND)))
                .max()
                .orElse(0);
        if (roundMs > TIMEOUT.toMillis()) {
            command.warn("waiting " + roundMs / 1_000 + " s for homes to hear of the new key; --force does not wait");
        }
        Pause.of(Duration.ofMillis(roundMs));
        HomeRollout told = control.awaitPlayers(control.listing().version());
        requireReady("has homes that have not heard of the new key", told.behind());
    }

    private List<Server> lacking(List<Server> servers, Predicate<ServerStatus> isReady) {
        Map<Server, ServerStatus> answers =
                ServerSurvey.of(client, servers, TIMEOUT).answers();
        return servers.stream()
                .filter(server -> Stream.ofNullable(answers.get(server))
                        .noneMatch(status -> status.has(KeyWatch.MISSING) && isReady.test(status)))
                .toList();
    }

    /** No force goes past two control replicas, without which there would be no next step. */
    private void requireReady(String why, List<Server> unready) throws IOException {
        boolean keepsControl =
                unready.stream().filter(server -> server.role() == Role.CONTROL).count() < 2;
        if (!unready.isEmpty() && !(force && keepsControl)) {
            throw new IOException(
                    "the earlier key still holds, because each of these " + why + ": " + OperatorCommand.names(unready)
                            + ". Then run this again" + (keepsControl ? ", or add --force to leave them behind" : ""));
        }
        leftBehind.addAll(unready);
    }

    private PrivateKey secretInUse(KeyKind signer) {
        return cluster.keys().signingKey(signer, trust().inUse(signer));
    }

    private Path newFile() {
        return cluster.keys().file(kind, newest().number());
    }

    private Trust.Numbered newest() {
        return trust().accepted(kind).getLast();
    }

    private Trust trust() {
        return cluster.trust().now();
    }
}
