package hearthcast.server.control;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.Unauthorized;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Json;
import hearthcast.server.bootstrap.Refounding;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.core.JacksonException;

/** A backup of control: its whole state as JSON, in gzip for the checksum. It holds the master keys. */
public final class ControlBackup {
    private static final int FORMAT = 1;
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(2);

    record Content(int format, UUID cluster, ControlState.Image state) {}

    private ControlBackup() {}

    /** Writes a new file, which only its owner can read, and which appears complete or not at all. */
    public static void save(ControlClient control, Path file) throws IOException {
        DurableFiles.requireNew(file);
        DurableFiles.write(file, control.backup());
    }

    /**
     * Checks the whole file, then founds stopped replicas anew from it.
     *
     * @param dataDirs the replicas to restore on this host
     * @return where the earlier data went
     */
    public static List<Path> restore(Path file, ClusterDir cluster, Map<Server, Path> dataDirs) throws IOException {
        Content content = read(file);
        if (!content.cluster.equals(cluster.clusterId())) {
            throw new BadInput(file + " is a backup of another cluster");
        }
        try (AdminClient client = AdminClient.onlooker(cluster)) {
            if (cluster.spec().controls().stream().anyMatch(replica -> answers(client, replica))) {
                throw new BadInput("control is running; stop all three replicas before restoring");
            }
        }
        return Refounding.found(dataDirs, _ -> ControlState.fromBackup(content.state));
    }

    /** One that refuses the caller's token or certificate has answered too. */
    private static boolean answers(AdminClient client, Server replica) {
        try {
            client.withTimeout(ANSWER_TIMEOUT).get(replica, "/status", ServerStatus.class);
            return true;
        } catch (Unauthorized _) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    static byte[] encode(UUID cluster, ControlState.Image state) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(bytes)) {
            out.write(Json.MAPPER.writeValueAsBytes(new Content(FORMAT, cluster, state)));
        }
        return bytes.toByteArray();
    }

    static Content read(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            throw new BadInput(file + " is a folder, not a backup of control");
        }
        try (InputStream stored = Files.newInputStream(file)) {
            return decode(stored, file);
        }
    }

    private static Content decode(InputStream stored, Path file) {
        try (InputStream in = new GZIPInputStream(stored)) {
            byte[] json = in.readAllBytes();
            int format = Json.MAPPER.readTree(json).path("format").asInt(0);
            if (format > FORMAT) {
                throw new BadInput(file + " has format version " + format + "; this program reads " + FORMAT);
            }
            return Json.MAPPER.readValue(json, Content.class);
        } catch (IOException | JacksonException e) {
            throw new BadInput(file + " is not a backup of control, or is damaged", e);
        }
    }
}
