package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerSurvey;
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

        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException, InterruptedException {
            ServerSettings settings = control.listing().settings();
            if (settings.tokenKey().isEmpty()) {
                ServerSurvey<ServerStatus> survey =
                        requireNoneOlder(cluster, settings.spec().servers());
                if (!survey.failures().isEmpty()) {
                    throw new IOException(
                            "the first tokens wait until every server has answered as upgraded, and these are silent: "
                                    + names(List.copyOf(survey.failures().keySet())));
                }
            }
            PrintWriter out = command.commandLine().getOut();
            AccountFiles files = AccountFiles.of(cluster);
            int added = new TokenIssuer(files, settings.spec(), (key, regions) -> {
                        // A replica that lagged would refuse a new token, which stops its box.
                        if (confirm(control, control.setTokenKey(key, replacesKey)) != DONE) {
                            throw new IOException("no token was made; run this again");
                        }
                        return control.reserveIds(regions);
                    })
                    .issue(file, out::print);
            if (out.checkError() || System.out.checkError()) {
                throw new BadInput("cannot write all the tokens to standard output; run this again");
            }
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
        int run(ClusterDir cluster, ControlClient control) throws IOException {
            List<Long> boxes = named.read();
            var _ = requireNoneOlder(
                    cluster,
                    control.listing().settings().spec().servers().stream()
                            .filter(server -> server.role() == Role.SCHEDULER)
                            .toList());
            return spread(
                    control,
                    control.setSuspended(boxes, !undo),
                    BoxList.theyAre(boxes)
                            + (undo
                                    ? " free to lend again, within the household's own limits."
                                    : " suspended. Grants from before now run out within 103 s."));
        }
    }

    /** One of 0.6.0 would say that the change is in force, and ignore it. */
    private static ServerSurvey<ServerStatus> requireNoneOlder(ClusterDir cluster, List<Server> servers) {
        try (AdminClient client = AdminClient.operator(cluster)) {
            ServerSurvey<ServerStatus> survey = ServerSurvey.of(client, servers, OperatorCommand.SPREAD_LIMIT);
            List<Server> older = servers.stream()
                    .filter(each -> survey.answers().containsKey(each)
                            && !survey.answers().get(each).has(ServerStatus.TAKES_PARITY))
                    .toList();
            if (!older.isEmpty()) {
                throw new BadInput("first upgrade " + OperatorCommand.names(older));
            }
            return survey;
        }
    }
}
