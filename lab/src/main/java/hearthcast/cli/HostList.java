package hearthcast.cli;

import hearthcast.BadInput;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;

/** Checks {@code --hosts} and {@code --start-at}, for the commands that are started once on each of several machines. */
final class HostList {
    private HostList() {}

    /** The hosts' IPv4 addresses. */
    static List<String> resolve(List<String> hosts, double startAtS) {
        if (!(startAtS < (double) System.currentTimeMillis() / 1e3 + 86_400)) {
            throw new BadInput("--start-at is in seconds since 1970, and at most a day ahead");
        }
        List<String> addresses = hosts.stream().map(HostList::resolve).toList();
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
