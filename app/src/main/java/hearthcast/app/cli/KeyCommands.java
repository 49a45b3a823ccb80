package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.EnrolmentToken;
import hearthcast.client.cluster.KeyKind;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.server.control.ControlClient;
import hearthcast.server.scheduler.ForgottenGrants;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that decide which homes are let in. */
public final class KeyCommands {
    private KeyCommands() {}

    @Command(
            name = "revoke",
            description = "Shuts boxes out: servers drop whatever they send, and they get no new key.")
    public static final class Revoke extends OperatorCommand {
        @Mixin
        BoxList named;

        @Option(names = "--undo", description = "Lets it in again.")
        boolean undo;

        @Override
        boolean needs(Server silent) {
            return !undo;
        }

        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException, InterruptedException {
            List<Long> boxes = named.read();
            Set<Long> before = undo ? control.listing().settings().keys().revoked() : Set.of();
            long version = control.setRevoked(boxes, !undo);
            if (!undo) {
                if (confirm(control, version) != DONE || !outwaitForgottenGrants(cluster, control)) {
                    return INCOMPLETE;
                }
                say(BoxList.theyAre(boxes) + " revoked.");
                return DONE;
            }
            String caveat = control.listing().settings().keys().masters().containsKey(0)
                    ? ""
                    : " One whose key was retired for good meanwhile says so in its log, and must delete identity.json to enrol again.";
            return spread(control, version, BoxList.undone(boxes, before, "revoked", " let in again." + caveat));
        }

        /** Call once every scheduler has the revocation, and so gives no more grants that a restart could forget. */
        private boolean outwaitForgottenGrants(ClusterDir cluster, ControlClient control)
                throws IOException, InterruptedException {
            Listing listing = control.listing();
            List<String> leaving = listing.settings().leavingSchedulers();
            if (!leaving.isEmpty()) {
                warn(
                        "the change is stored, but the scheduler that was at " + String.join(", ", leaving)
                                + " may still give grants; once it has stopped there, run `apply --stopped`, and then this again");
                return false;
            }
            // One may have been struck off just now, and the others count from when they hear of that.
            if (confirm(control, listing.version()) != DONE) {
                return false;
            }
            List<Server> schedulers = listing.settings().spec().servers().stream()
                    .filter(server -> server.role() == Role.SCHEDULER)
                    .toList();
            Map<Server, Duration> left = new LinkedHashMap<>();
            try (AdminClient client = AdminClient.operator(cluster)) {
                ServerSurvey.of(client, schedulers, SPREAD_LIMIT)
                        .answers()
                        .forEach((scheduler, status) ->
                                left.put(scheduler, ForgottenGrants.leftAt(status, Instant.now())));
            }
            if (left.size() < schedulers.size()) {
                warn(
                        "the change is stored, but a scheduler has fallen silent, and its grants may last; run this again");
                return false;
            }
            left.values().removeIf(Duration::isZero);
            if (!left.isEmpty()) {
                Duration longest = Collections.max(left.values());
                warn("the change is stored; waiting " + longest.toSeconds()
                        + " s for grants to run out from before a restart or a removal of a scheduler, as told by "
                        + names(List.copyOf(left.keySet())));
                Thread.sleep(longest);
            }
            return true;
        }
    }

    @Command(
            name = "rotate-keys",
            description = "Starts a new epoch with a fresh master key. Homes change over by themselves.")
    public static final class RotateKeys extends OperatorCommand {
        @Option(
                names = "--retire",
                description =
                        "Instead, stops accepting earlier epochs. A home that was off gets a new key when it returns.")
        boolean retire;

        /**
         * Keeps a thief from earning credit, or returning, with a retired key. Off, since honest receipts under that key
         * expire too, and homes that were off must enrol again.
         * Turn it on only after a theft. The gain was not measured. See journal/receipts.md.
         */
        @Option(
                names = "--stolen",
                description =
                        "With --retire: no home returns with an earlier epoch's key, and the ledger stops crediting its receipts."
                                + " With --directory-key: voids the passes that the old key made.")
        boolean stolen;

        @Option(
                names = "--enrolment-token",
                description = "Instead, replaces the token in join.json. Boxes that are enrolled carry on.")
        boolean enrolmentToken;

        @Option(
                names = "--admin-token",
                description = "Instead, replaces the admin token in this folder. Servers take it as they restart.")
        boolean adminToken;

        @Option(
                names = "--over-s",
                paramLabel = "SECONDS",
                description =
                        "Homes change over at random within this time; each box lends nothing for half a minute. Default: ${DEFAULT-VALUE}.")
        int overS = 21_600;

        @Option(names = "--certificate", description = "Instead, replaces the servers' certificate and its authority.")
        boolean certificate;

        @Option(names = "--directory-key", description = "Instead, replaces the key that signs the directory.")
        boolean directoryKey;

        @Option(
                names = "--manifest-key",
                description =
                        "Instead, replaces the key that signs segments. With --retire: signs all titles again, and stops accepting earlier keys.")
        boolean manifestKey;

        /**
         * Changes a key while some servers are away. Off, since those serve nobody under the new key until they have
         * it. Turn it on when a server is gone for good, or a theft cannot wait. It lifts a refusal, and no gain was
         * measured. See journal/keys.md.
         */
        @Option(
                names = "--force",
                description =
                        "Goes on even if some servers, or for a manifest key homes, have not received the new key.")
        boolean force;

        /** A new admin token needs neither control nor the old token, which may be lost. */
        @Override
        public Integer call() throws InterruptedException {
            if (!adminToken) {
                return super.call();
            }
            if (retire
                    || stolen
                    || enrolmentToken
                    || certificate
                    || directoryKey
                    || manifestKey
                    || force
                    || command.commandLine().getParseResult().hasMatchedOption("--over-s")) {
                throw new BadInput("--admin-token goes with no other option but --cluster");
            }
            Path hashes = option.open().replaceAdminToken();
            say(
                    "First copy the new admin.token to every running publisher, and leave them running: they use both tokens.");
            say("Then copy " + hashes
                    + " to the servers, and restart them one at a time, each when the last passes /health."
                    + " Until then they accept only the old token. Whoever runs commands needs the new admin.token.");
            return DONE;
        }

        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException {
            if (certificate || directoryKey || manifestKey) {
                return replace(cluster, control);
            }
            if (retire && enrolmentToken) {
                throw new BadInput("give --retire or --enrolment-token, not both");
            }
            if ((retire || enrolmentToken)
                    && (force || command.commandLine().getParseResult().hasMatchedOption("--over-s"))) {
                throw new BadInput("--force and --over-s go only with a new epoch");
            }
            if (overS < 0) {
                throw new BadInput("--over-s cannot be negative");
            }
            if (stolen && !retire) {
                throw new BadInput("--stolen goes only with --retire");
            }
            if (retire) {
                String receipts = stolen ? "expire." : "are still credited; if a key was stolen, add --stolen.";
                return spread(
                        control,
                        control.retireEpochs(stolen),
                        "Only the current epoch is accepted. Receipts of earlier ones " + receipts);
            }
            return enrolmentToken ? replaceToken(cluster, control) : startEpoch(control);
        }

        private int replace(ClusterDir cluster, ControlClient control) throws IOException {
            if (Stream.of(certificate, directoryKey, manifestKey, enrolmentToken)
                            .filter(given -> given)
                            .count()
                    > 1) {
                throw new BadInput("replace one key at a time");
            }
            if ((stolen && !directoryKey)
                    || command.commandLine().getParseResult().hasMatchedOption("--over-s")) {
                throw new BadInput("--over-s goes only with master keys, and --stolen with those or --directory-key");
            }
            if (retire && !manifestKey) {
                throw new BadInput("leave out --retire: replacing this key retires the earlier one");
            }
            KeyKind kind = certificate ? KeyKind.CERTIFICATE : directoryKey ? KeyKind.DIRECTORY : KeyKind.MANIFEST;
            try (AdminClient client = AdminClient.operator(cluster)) {
                KeyReplacement replacement = new KeyReplacement(this, cluster, control, client, kind, force);
                return retire ? replacement.retireManifestKeys() : replacement.replace(stolen);
            }
        }

        private int replaceToken(ClusterDir cluster, ControlClient control) throws IOException {
            String token = EnrolmentToken.stamped(control.listing().version(), ClusterDir.randomToken());
            long version = control.setEnrolmentToken(token);
            cluster.join().with(control.listing().settings().spec(), token).write(cluster.joinFile());
            return spread(control, version, "New boxes need the new " + cluster.joinFile() + ".");
        }

        /** A server without the new key would drop every datagram of the homes that had changed over. */
        private int startEpoch(ControlClient control) throws IOException {
            List<Server> behind =
                    control.awaitRollout(control.prepareEpoch(), SPREAD_LIMIT).missing();
            if (!behind.isEmpty() && !force) {
                warn("the new key has not reached " + names(behind) + "; run this again when it can, or with --force");
                return INCOMPLETE;
            }
            Listing prepared = control.listing();
            int epoch = prepared.settings().keys().nextEpoch();
            return spread(
                    control,
                    control.useEpoch(epoch, overS),
                    "Epoch " + epoch + " has begun. Earlier ones are accepted until `rotate-keys --retire`.");
        }
    }
}
