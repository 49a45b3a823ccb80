package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.core.isp.IspTable;
import hearthcast.core.isp.Locality;
import hearthcast.core.isp.Prefix;
import hearthcast.server.control.ControlClient;
import hearthcast.server.control.Explanation;
import hearthcast.server.csv.CsvLine;
import hearthcast.server.isp.IspFile;
import hearthcast.server.isp.PrefixText;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The commands for the table from address prefixes to ISPs. */
@Command(
        name = "isps",
        description = "Loads or shows the table of address prefixes, which keeps traffic inside each ISP.",
        subcommands = {
            IspCommands.Load.class,
            IspCommands.Export.class,
            IspCommands.Lookup.class,
            IspCommands.Clear.class
        })
public final class IspCommands {
    /** Time for a busy scheduler to fetch, unpack and store a million rows. */
    private static final Duration LOADING_LIMIT = Duration.ofSeconds(30);

    IspCommands() {}

    @Command(name = "load", description = "Replaces the table. If any row is bad, the earlier table stays.")
    static final class Load extends OperatorCommand {
        @Parameters(
                paramLabel = "FILE",
                description = "CSV with the columns prefix and isp, and perhaps lends and crosses.")
        Path file;

        @Override
        boolean needsUpgraded(Server server) {
            return server.role() == Role.SCHEDULER;
        }

        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException {
            IspTable table = IspFile.read(file);
            var _ = requireUpgraded(control);
            long version = control.setIsps(table);
            var _ = control.awaitRollout(version, LOADING_LIMIT);
            List<Locality> rows =
                    IntStream.range(0, table.size()).mapToObj(table::locality).toList();
            return spread(
                    control,
                    version,
                    String.format(
                            Locale.ROOT,
                            "Loaded the table. Prefixes: %,d. ISPs: %,d. Prefixes that never lend: %,d; that never cross: %,d.",
                            rows.size(),
                            rows.stream().map(Locality::isp).distinct().count(),
                            rows.stream().filter(row -> !row.lends()).count(),
                            rows.stream().filter(row -> !row.crosses()).count()));
        }
    }

    @Command(name = "export", description = "Prints the table that is in force, as CSV.")
    static final class Export extends OperatorCommand {
        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException {
            IspTable table = control.isps();
            PrintWriter out = command.commandLine().getOut();
            out.print(CsvLine.of(IspFile.COLUMNS));
            for (int row = 0; row < table.size(); row++) {
                out.print(CsvLine.of(IspFile.values(table.prefix(row), table.locality(row))));
            }
            out.flush();
            return DONE;
        }
    }

    @Command(name = "lookup", description = "Says where the table places an address.")
    static final class Lookup extends OperatorCommand {
        @Parameters(paramLabel = "ADDRESS", description = "A home's public address, IPv4 or IPv6.")
        String address;

        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException {
            if (address.contains("/")) {
                throw new BadInput("give one address, without a length");
            }
            Prefix host = PrefixText.parse(address);
            say(Explanation.ofLocality(control.isps().place(host)));
            return DONE;
        }
    }

    @Command(name = "clear", description = "Takes the table away, with its marks. All homes then count as one ISP's.")
    static final class Clear extends OperatorCommand {
        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException {
            return spread(control, control.setIsps(IspTable.NONE), "There is no table of ISPs now.");
        }
    }
}
