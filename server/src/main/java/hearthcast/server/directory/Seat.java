package hearthcast.server.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.client.cluster.Server;
import hearthcast.client.directory.ServerSettings;
import hearthcast.client.enrolment.FolderMarks;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Json;
import hearthcast.common.io.Sha256;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * Names a place from which only one origin can serve homes, so that a share of the cap can belong to that and not to a host's name.
 * Only one process can listen at an address of one machine, and only one can lock a data folder on one kernel. A folder that turns
 * up on another machine may be a snapshot, so it brings its seat along only while homes are sent to the same addresses as before.
 */
public final class Seat {
    /** On which an origin tells its seat. */
    public static final String ROUTE = "/shares/seat";

    private static final Logger LOG = LoggerFactory.getLogger(Seat.class);
    private static final String FILE = "seat.json";
    private static final Path MACHINE_ID = Path.of("/etc/machine-id");
    private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

    /**
     * Where an origin runs.
     *
     * @param address at which it listens
     * @param mount its data folder, as one running kernel knows it
     */
    record Place(String machine, String address, String mount) {}

    private record Saved(String seat, Place place, List<String> reachedAt, FolderMarks folder) {}

    private Seat() {}

    /** The origin's seat under each directory. Call while holding the folder's lock. */
    public static Function<ServerSettings, String> of(Server origin, ServerSettings now, Path dataDir)
            throws IOException {
        InetAddress address = origin.listenPrivatelyAt(origin.adminPort()).getAddress();
        String boot = Files.exists(BOOT_ID)
                ? Files.readString(BOOT_ID)
                : UUID.randomUUID().toString();
        String mount = boot.strip() + new TreeMap<>(Files.readAttributes(dataDir, "unix:dev,ino"));
        return of(new Place(machine(address), address.getHostAddress(), mount), reachedAt(origin, now), dataDir)
                .compose(settings -> reachedAt(origin, settings));
    }

    /** By the addresses that homes are given. */
    static Function<List<String>, String> of(Place place, List<String> reachedAt, Path dataDir) {
        String own = Sha256.hex((place.machine + " " + place.address).getBytes(UTF_8))
                .substring(0, 16);
        Path file = dataDir.resolve(FILE);
        try {
            FolderMarks folder = FolderMarks.of(dataDir);
            Saved saved = read(file)
                    .filter(was -> was.place.address.equals(place.address) && was.folder.areOfSameFolder(folder))
                    .orElse(null);
            if (saved != null && !saved.place.machine.equals(place.machine) && !saved.place.mount.equals(place.mount)) {
                return now -> now.equals(saved.reachedAt) ? saved.seat : own;
            }
            String seat = saved == null ? own : saved.seat;
            write(file, new Saved(seat, place, reachedAt, folder));
            return _ -> seat;
        } catch (IOException e) {
            LOG.warn("Cannot use {}, so this origin is known by its machine alone: {}", file, e.toString());
            return _ -> own;
        }
    }

    private static Optional<Saved> read(Path file) throws IOException {
        try {
            return Optional.ofNullable(Json.MAPPER.readValue(Files.readAllBytes(file), Saved.class));
        } catch (NoSuchFileException | JacksonException _) {
            return Optional.empty();
        }
    }

    /** A full disk must not cost it the seat that it has read. */
    private static void write(Path file, Saved saved) {
        try {
            DurableFiles.write(file, Json.MAPPER.writeValueAsBytes(saved));
        } catch (IOException e) {
            LOG.warn(
                    "Cannot write {}, so this folder may not take its seat to another machine: {}", file, e.toString());
        }
    }

    private static List<String> reachedAt(Server origin, ServerSettings settings) {
        return origin.addresses(settings.lookups()).stream()
                .map(InetAddress::getHostAddress)
                .toList();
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
