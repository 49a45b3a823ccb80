package hearthcast.server.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.client.cluster.Server;
import hearthcast.client.enrolment.FolderMarks;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Json;
import hearthcast.common.io.Sha256;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * Names a place in which only one origin can run, so that a share of the cap can belong to that and not to a host's name.
 * Only one process can listen at an address of one machine, and only one can lock a data folder. So an origin keeps its seat
 * through a new disk, or through a new machine or container for its folder, but not through both, nor at another address.
 */
public final class Seat {
    /** On which an origin tells its seat. */
    public static final String ROUTE = "/shares/seat";

    private static final Logger LOG = LoggerFactory.getLogger(Seat.class);
    private static final String FILE = "seat.json";
    private static final Path MACHINE_ID = Path.of("/etc/machine-id");

    private record Saved(String seat, String address, FolderMarks folder) {}

    private Seat() {}

    /** Call while holding the folder's lock. */
    public static String of(Server origin, Path dataDir) throws IOException {
        InetAddress address = origin.listenPrivatelyAt(origin.adminPort()).getAddress();
        return of(machine(address), address.getHostAddress(), dataDir);
    }

    static String of(String machine, String address, Path dataDir) {
        String own = Sha256.hex((machine + " " + address).getBytes(UTF_8)).substring(0, 16);
        Path file = dataDir.resolve(FILE);
        try {
            FolderMarks folder = FolderMarks.of(dataDir);
            if (Files.exists(file)) {
                Saved saved = Json.MAPPER.readValue(Files.readAllBytes(file), Saved.class);
                if (saved.address.equals(address) && saved.folder.areOfSameFolder(folder)) {
                    return saved.seat;
                }
            }
            DurableFiles.write(file, Json.MAPPER.writeValueAsBytes(new Saved(own, address, folder)));
        } catch (IOException | JacksonException e) {
            LOG.warn("Cannot use {}, so this origin is known by its machine alone: {}", file, e.toString());
        }
        return own;
    }

    /** Hosts made from one image may share an id, and a floating address may take its hardware address along. */
    private static String machine(InetAddress address) throws IOException {
        Set<String> marks = new TreeSet<>();
        if (!address.isLoopbackAddress()) {
            marks.add(Files.exists(MACHINE_ID) ? Files.readString(MACHINE_ID) : "");
            NetworkInterface own = NetworkInterface.getByInetAddress(address);
            for (NetworkInterface card : own != null && own.getHardwareAddress() != null
                    ? List.of(own)
                    : NetworkInterface.networkInterfaces().toList()) {
                byte[] hardware = card.getHardwareAddress();
                if (hardware != null) {
                    marks.add(HexFormat.of().formatHex(hardware));
                }
            }
        }
        return marks.toString();
    }
}
