package hearthcast.lab.cli;

import hearthcast.BadInput;
import hearthcast.daemon.cli.Options;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that are started once on each of several machines. */
final class HostOptions {
    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST",
            description = "Every machine, in the same order on each. Servers run on the first ones.")
    List<String> hosts = List.of();

    @Option(names = "--host-index", paramLabel = "I", description = "This machine's place in --hosts, from 0.")
    @Nullable
    Integer hostIndex;

    @Option(names = "--start-at", paramLabel = "EPOCH_S", description = "When the load starts. A benchmark needs 90 s.")
    @Nullable
    Double startAt;

    int index() {
        return hostIndex == null ? 0 : hostIndex;
    }

    double startAtS() {
        return startAt == null ? 0 : startAt;
    }

    /** Checks the options, and returns the hosts' IPv4 addresses: none on one machine. */
    List<String> addresses() {
        if (hosts.isEmpty() != (hostIndex == null) || hosts.isEmpty() != (startAt == null)) {
            throw new BadInput("--hosts, --host-index and --start-at go together");
        }
        Options.requireWithin("--host-index", hostIndex, 0, hosts.size() - 1);
        if (!(startAtS() < (double) System.currentTimeMillis() / 1e3 + 86_400)) {
            throw new BadInput("--start-at is in seconds since 1970, and at most a day ahead");
        }
        List<String> addresses = hosts.stream().map(HostOptions::resolve).toList();
        if (addresses.stream().distinct().count() < addresses.size()) {
            throw new BadInput("--hosts names one address twice");
        }
        return addresses;
    }

    private static String resolve(String host) {
        try {
            return Arrays.stream(InetAddress.getAllByName(host))
                    .filter(Inet4Address.class::isInstance)
                    .findFirst()
                    .orElseThrow(UnknownHostException::new)
                    .getHostAddress();
        } catch (UnknownHostException e) {
            throw new BadInput("--hosts: " + host + " has no IPv4 address", e);
        }
    }
}
