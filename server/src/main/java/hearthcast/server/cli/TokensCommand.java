package hearthcast.server.cli;

import hearthcast.BadInput;
import hearthcast.server.accounts.AccountFiles;
import hearthcast.server.accounts.TokenIssuer;
import hearthcast.server.cluster.ClusterDir;
import hearthcast.server.control.ControlClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "tokens",
        description = {
            "Prints a token for each device, with which it enrols and earns for its account. Safe to repeat.",
            "Its key and lists go under accounts/ in the cluster folder, which payouts need."
        })
public final class TokensCommand extends OperatorCommand {
    @Parameters(paramLabel = "FILE", description = "CSV with the columns `device` and `account`.")
    Path file;

    /**
     * Shuts out the thief of a key or of a list of tokens. Off, since every device then needs its token sent again before it can
     * next enrol. Turn it on after a theft, or if the key is lost. It lifts a refusal, and no gain was measured. See
     * journal/device-tokens.md.
     */
    @Option(
            names = "--replace-key",
            description =
                    "After you deleted or lost accounts/tokens.key: voids all earlier tokens. Boxes that are enrolled carry on.")
    boolean replacesKey;

    @Override
    int run(ClusterDir cluster, ControlClient control) throws IOException {
        PrintWriter out = command.commandLine().getOut();
        AccountFiles files = AccountFiles.of(cluster);
        int added = new TokenIssuer(files, (key, least, count) -> control.numberDevices(key, replacesKey, least, count))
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
