package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.ServerSettings;
import hearthcast.server.accounts.AccountFiles;
import hearthcast.server.accounts.TokenIssuer;
import hearthcast.server.control.ControlClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that tie homes to subscribers, and act for one from afar. */
final class SubscriberCommands {
    private SubscriberCommands() {}

    @Command(
            name = "tokens",
            description = {
                "Prints a token for each device, with which it enrols and earns for its account. Safe to repeat.",
                "Its key and lists go under accounts/ in the cluster folder, which payouts need."
            })
    static final class Tokens extends OperatorCommand {
        @Parameters(
                paramLabel = "FILE",
                description = "CSV with the columns device and account, and region if there are several.")
        Path file;

        /**
         * Shuts out the thief of a key or of a list of tokens. Off, since every device then needs its token sent again before it can
         * next enrol. Turn it on after a theft, or if the key is lost. It lifts a refusal, and no gain was measured. See
         * journal/device-tokens.md.
         */
        @Option(
                names = "--replace-key",
                description =
                        "After you deleted or lost accounts/tokens.key: voids all earlier tokens. Enrolled boxes carry on.")
        boolean replacesKey;

        private boolean isFirst;

        @Override
        boolean needsUpgraded(Server server) {
            return isFirst;
        }

        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException, InterruptedException {
            ServerSettings settings = control.listing().settings();
            AccountFiles files = AccountFiles.of(cluster);
            isFirst = settings.tokenKey().isEmpty();
            List<Server> silent = isFirst ? requireUpgraded(control) : List.of();
            if (!silent.isEmpty()) {
                throw new IOException(
                        "the first tokens wait until every server has answered as upgraded, and these are silent: "
                                + names(silent));
            }

            PrintWriter out = command.commandLine().getOut();
            TokenIssuer issuer = new TokenIssuer(files, settings.spec(), (key, regions) -> {
                if (replacesKey && key.equals(settings.tokenKey())) {
                    throw new BadInput(
                            "accounts/tokens.key is the key in force, so no token would be voided; delete it first, or if"
                                    + " an earlier run has just made it, leave out --replace-key");
                }
                // A replica of 0.7.0 that lagged would refuse a new token, which stops its box.
                if (confirm(control, control.setTokenKey(key, replacesKey)) != DONE) {
                    throw new IOException(
                            "no token was made; run this again" + (replacesKey ? ", without --replace-key" : ""));
                }
                return control.reserveIds(regions);
            });
            if (!isFirst && !replacesKey && !issuer.hasKey()) {
                throw new BadInput(ControlClient.OTHER_TOKEN_KEY);
            }
            int added = issuer.issue(file, out::print, this::warn);
            command.commandLine()
                    .getErr()
                    .println("New devices: " + added + ". Keep the tokens secret, and back up " + files.folder() + ".");
            return DONE;
        }
    }

    @Command(
            name = "suspend",
            description = "Stops boxes from lending. They play on, and keep their credit and their caches.")
    static final class Suspend extends OperatorCommand {
        @Mixin
        BoxList named;

        @Option(names = "--undo", description = "Lets them lend again, within their households' own limits.")
        boolean undo;

        @Override
        boolean needs(Server silent) {
            return !undo && silent.role() == Role.SCHEDULER;
        }

        @Override
        boolean needsUpgraded(Server server) {
            return !undo && server.role() == Role.SCHEDULER;
        }

        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException {
            List<Long> boxes = named.read();
            var _ = requireUpgraded(control);
            String change = undo
                    ? BoxList.undone(
                            boxes,
                            control.listing().suspended(),
                            "suspended",
                            " free to lend again, within the household's own limits.")
                    : BoxList.theyAre(boxes) + " suspended. Grants from before now run out within 103 s.";
            return spread(control, control.setSuspended(boxes, !undo), change);
        }
    }
}
